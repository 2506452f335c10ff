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
# These run again with guests that use vhost-user. A resize takes a guest back to NBD.
WITH_GUESTS = (
    r"test_attach_volume\.AttachVolume(Test|Shelve)|VolumesExtendAttached|test_extend_attached_encrypted"
    r"|V225Test.test_volume_backed_live_migration|test_resize_volume_backed|\.test_volume_boot_pattern\[|test_stamp_pattern"
)
WORKERS = 8
RESULT = re.compile(r"^\{\d+\} (?P<test>.+?)(?: \[[\d.]+s\])? \.\.\. (?P<outcome>ok|FAILED|SKIPPED):? ?(?P<why>.*)$")


def check(name: str, tests: str, flavors: list[str]) -> None:
    cloud = stack.connect()
    flavor_ids = [cloud.compute.find_flavor(it).id for it in flavors]
    images = [cloud.image.find_image(it).id for it in ("plain", "other")]
    options = settings.tempest(images, flavor_ids, cloud.network.find_network("public").id)
    CONTROLLER.write("/etc/tempest/tempest.conf", settings.ini(options))
    (packages,) = VENV.glob("lib/python3*/site-packages")
    found_at = {"test_path": packages / "tempest/test_discover", "top_dir": packages, "group_regex": r"([^\.]*\.)*"}
    CONTROLLER.write("/tempest/.stestr.conf", settings.ini({"DEFAULT": found_at}))
    CONTROLLER.write("/tempest/tests", tests)
    explained = (HERE / "skips.txt").read_text().splitlines()
    left_out = [it[1:] for it in explained if it.startswith("!")]
    CONTROLLER.write("/tempest/left-out", "".join(f"{it}\\[\n" for it in left_out))
    log = LOGS / f"{name}.log"
    say(f"Running Tempest. {log} shows how far it has got")
    with log.open("w") as file:
        line = f"env -C /tempest OS_LOG_CAPTURE=0 PYTHONUNBUFFERED=1 stestr run --concurrency {WORKERS} --include-list tests"
        line += " --exclude-list left-out"
        status = subprocess.run(CONTROLLER.command(line), stdout=file, stderr=file, check=False).returncode

    results = [found for it in log.read_text().splitlines() if (found := RESULT.match(it))]
    wrong = []
    for it in sorted(results, key=lambda it: it["why"]):
        test = it["test"].removeprefix("setUpClass (").removesuffix(")")
        if it["outcome"] != "ok":
            print(f"{it['outcome']} {test}: {it['why']}")
            is_explained = test in explained or it["why"].startswith("Skipped until bug:")
            wrong += [] if it["outcome"] == "SKIPPED" and is_explained else [test]
    for test in left_out:
        print(f"LEFT OUT {test}: see skips.txt")
    counts = collections.Counter(it["outcome"] for it in results)
    say(f"Tempest: {counts['ok']} passed, {counts['FAILED']} failed, and {counts['SKIPPED']} tests or classes skipped")
    assert status == 0 and counts["ok"] and not wrong, f"failed, or skipped for no reason in skips.txt: {wrong}"
