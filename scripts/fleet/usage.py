"""Where one machine's time goes, by the kernel's counters."""

import collections
import os
import time
from pathlib import Path

from .machine import sleep_until

COMMANDS = ("server", "gateway", "bench", "verify", "manager")
PROGRAMS = ("etcd", "bare_commits")


def role_of(process: Path) -> str | None:
    words = (process / "cmdline").read_text().split("\0")
    program = Path(words[0]).name
    if program == "holdfast":
        return next((it for it in words if it in COMMANDS), None)
    return program if program in PROGRAMS else None


def counters() -> collections.Counter[str]:
    found: collections.Counter[str] = collections.Counter()
    user, nice, system, _, _, hard, soft, stolen = (
        int(it) / os.sysconf("SC_CLK_TCK") for it in Path("/proc/stat").read_text().split()[1:9])
    found.update({"busy cores": user + nice + system + hard + soft, "cores taken by the host": stolen})
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if role := role_of(process):
                for task in process.glob("task/*/schedstat"):
                    ran, waited, _ = (int(it) / 1e9 for it in task.read_text().split())
                    found.update({f"{role}: cores": ran, f"{role}: waiting for a core": waited})
        except OSError:
            continue
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *numbers = line.replace(":", " ").split()
        found.update({f"{name}: packets sent": int(numbers[9]), f"{name}: MB sent": int(numbers[8]) / 1e6})
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    found["segments sent again"] = int(dict(zip(names, values))["RetransSegs"])
    return found


def rates(at: float, seconds: float) -> dict[str, float]:
    """For each second of the middle half of a step."""
    sleep_until(at + seconds / 4)
    began, before = time.time(), counters()
    sleep_until(at + seconds * 3 / 4)
    span, after = time.time() - began, counters()
    return {name: (count - before[name]) / span for name, count in after.items()}
