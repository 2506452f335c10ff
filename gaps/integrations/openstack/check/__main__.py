"""Starts everything, runs the steps, and fails if any does. Ending this process ends all the others."""

import argparse
import shutil
import signal
import traceback
from collections.abc import Callable

from . import clones, ledgers, stack, tempest
from .hosts import LOGS, say

STEPS = ["ledgers", "clones", "tempest", "tempest-vhost-user"]


def passes(name: str, step: Callable[[], None]) -> bool:
    try:
        step()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        say(f"FAILED: {name}. The logs are in {LOGS}")
        return False
    return True


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/check-openstack")
    parser.add_argument("--only", action="append", choices=STEPS, help="run this step, and not all")
    parser.add_argument("--tests", metavar="REGEX", help="run these of Tempest's")
    parser.add_argument("--hold", action="store_true", help="afterwards leave it all running for nsenter, until Ctrl-C")
    options = parser.parse_args()
    steps: dict[str, Callable[[], None]] = {
        "ledgers": ledgers.check,
        "clones": clones.check,
        "tempest": lambda: tempest.check("tempest", options.tests or tempest.TESTS, ["small", "larger"]),
        "tempest-vhost-user": lambda: tempest.check(
            "tempest-vhost-user", options.tests or tempest.WITH_GUESTS, ["vhost-user", "larger"]
        ),
    }

    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir()
    has_started = passes("the start", stack.start)
    outcomes = [has_started and passes(name, steps[name]) for name in options.only or STEPS]
    say("Every step passed" if all(outcomes) else "Something failed")
    if options.hold:
        signal.pause()
    raise SystemExit(0 if all(outcomes) else 1)


main()
