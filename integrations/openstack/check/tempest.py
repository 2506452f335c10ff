"""Runs OpenStack's own tests. A skip that skips.txt does not explain counts as a failure."""

import collections
import re
import subprocess

from . import settings, stack
from .hosts import CONTROLLER, HERE, LOGS, VENV, say

TESTS = (
    r"^tempest\.api\.volume"
    r"|^tempest\.api\.compute.*([Vv]olume|[Bb]dm|BlockDevice|block_device)"
    r"|^tempest\.scenario.*volume"
    r"|^cinder_tempest_plugin"
)
WORKERS = 8
RESULT = re.compile(r"^\{\d+\} (?P<test>.+?)(?: \[[\d.]+s\])? \.\.\. (?P<outcome>ok|FAILED|SKIPPED):? ?(?P<why>.*)$")


def check(tests: str) -> None:
    images = [stack.connect().image.find_image(it).id for it in ("plain", "other")]
    CONTROLLER.write("/etc/tempest/tempest.conf", settings.ini(settings.tempest(images, ["small", "larger"])))
    (packages,) = VENV.glob("lib/python3*/site-packages")
    found_at = {"test_path": packages / "tempest/test_discover", "top_dir": packages, "group_regex": r"([^\.]*\.)*"}
    CONTROLLER.write("/tempest/.stestr.conf", settings.ini({"DEFAULT": found_at}))
    CONTROLLER.write("/tempest/tests", tests)
    log = LOGS / "tempest.log"
    say(f"Running Tempest. {log} shows how far it has got")
    with log.open("w") as file:
        line = f"env -C /tempest OS_LOG_CAPTURE=0 PYTHONUNBUFFERED=1 stestr run --concurrency {WORKERS} --include-list tests"
        status = subprocess.run(CONTROLLER.command(line), stdout=file, stderr=file, check=False).returncode

    results = [found for it in log.read_text().splitlines() if (found := RESULT.match(it))]
    explained = (HERE / "skips.txt").read_text().splitlines()
    wrong = []
    for it in sorted(results, key=lambda it: it["why"]):
        test = it["test"].removeprefix("setUpClass (").removesuffix(")")
        if it["outcome"] != "ok":
            print(f"{it['outcome']} {test}: {it['why']}")
            wrong += [test] if it["outcome"] == "FAILED" or test not in explained else []
    counts = collections.Counter(it["outcome"] for it in results)
    say(f"Tempest: {counts['ok']} passed, {counts['FAILED']} failed, and {counts['SKIPPED']} tests or classes skipped")
    assert status == 0 and counts["ok"] and not wrong, f"failed, or skipped for no reason in skips.txt: {wrong}"
