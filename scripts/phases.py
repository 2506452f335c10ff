"""Checked commits beside whatever a benchmark does to a cluster, and their waits in each of its phases."""

import collections
import json
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from typing import Any, Self

INTERVAL_S = 0.1
WARMUP_S = 1


@dataclass
class Phase:
    name: str
    began: float
    ended: float = 0
    # The waits of the commits that were due in it, in ms.
    p50: float = 0
    p99: float = 0
    longest: float = 0

    def __str__(self) -> str:
        return f"{self.name} {self.ended - self.began:.1f}s: {self.p50:.2f} {self.p99:.2f} {self.longest:.0f}"

    def measure(self, report: dict[str, Any]) -> None:
        waits: collections.Counter[int] = collections.Counter()
        for point in report["series"]:
            if self.began < report["start_unix_s"] + point["start_s"] + INTERVAL_S <= self.ended:
                waits.update(dict(point.get("histogram_us", [])))
        ordered = sorted(waits.elements()) or [0]
        self.p50, self.p99, self.longest = (ordered[int(it * (len(ordered) - 1))] / 1000 for it in (0.5, 0.99, 1))


class Commits:
    """A run of `holdfast bench`, which checks every answer and at the end reads everything back."""

    def __init__(self, bench: list[Any], volumes: int, rate: int, seconds: float) -> None:
        """`bench` is its command, with the volumes and the shape. This returns once it is measuring."""
        timing = [f"--rate={rate}", f"--duration={seconds * 1000:.0f}ms", f"--warmup={WARMUP_S}s"]
        series = ["--json", "--histograms", f"--interval={INTERVAL_S * 1000:.0f}ms"]
        self.answer = tempfile.TemporaryFile()  # noqa: SIM115 (`__exit__` closes it)
        self.phases: list[Phase] = []
        command = [*bench, "--force", "--no-fill", *timing, *series]
        self.process = subprocess.Popen(command, stdout=self.answer, stderr=subprocess.PIPE, text=True)
        assert self.process.stderr
        self.said = next((it for it in self.process.stderr if "running for" in it or "holdfast:" in it), "")
        # It connects to every volume first, and has a few other files open.
        while self.process.poll() is None and len(os.listdir(f"/proc/{self.process.pid}/fd")) < volumes + 3:
            time.sleep(0.01)
        time.sleep(WARMUP_S)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self.end()
        with self.answer:
            if failure:
                self.process.kill()
            said = self.said + self.process.communicate()[1]
            if failure:
                return
            if self.process.returncode:
                raise SystemExit(f"the commits failed:\n{said}")
            self.answer.seek(0)
            report = json.load(self.answer)
        last = report["start_unix_s"] + report["series"][-1]["start_s"] + INTERVAL_S
        for phase in self.phases:
            phase.measure(report)
            if phase.ended > last + INTERVAL_S:
                phase.name += " (outlasted the load)"

    def begin(self, name: str, then_wait: float = 0) -> Phase:
        self.end()
        self.phases.append(Phase(name, time.time()))
        time.sleep(then_wait)
        return self.phases[-1]

    def end(self) -> None:
        if self.phases and not self.phases[-1].ended:
            self.phases[-1].ended = time.time()
