#!/usr/bin/env python3
"""Plays each story once, on a cluster of its own. Options that it does not know go to check.py.

It fails if a story fails that open_bugs.py does not list.
"""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check import STORIES
from open_bugs import OPEN_BUGS


def play(name, options):
    start, command = time.monotonic(), [Path(__file__).with_name("check.py"), "--once", *options, name]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    verdict = "FAILED" if result.returncode else "not reached" if "not reached" in result.stdout else "passed"
    if name in OPEN_BUGS:
        verdict = f"{verdict.lower()}, with an open bug: {OPEN_BUGS[name]}"
    details = result.stdout.split("\nviolations:")[-1] if result.returncode else ""
    print(f"{name:28} {time.monotonic() - start:4.0f} s  {verdict}{details.rstrip()}", flush=True)
    return not result.returncode or name in OPEN_BUGS


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--only", nargs="+", default=list(STORIES), metavar="STORY")
    parser.add_argument("--jobs", type=int, default=1, help="each needs about two cores")
    own, options = parser.parse_known_args()
    with ThreadPoolExecutor(own.jobs) as pool:
        sys.exit(not all(list(pool.map(lambda name: play(name, options), own.only))))


if __name__ == "__main__":
    main()
