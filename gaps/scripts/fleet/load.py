"""One machine's share of a load, on Holdfast or on the bare program. Each gives a record to be merged."""

import collections
import json
import re
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from typing import Any

from . import faults
from .machine import BARE_PORTS, Machine, each, sleep_until

WARMUP_SECONDS = 2
# A volume counts as not served once a request has waited this long.
STALLED_SECONDS = 1


def bare(machine: Machine, at: float, seconds: int, rate: float) -> dict[str, Any]:
    """One process stands for each server."""
    plan = machine.plan
    seats = map(plan.seat, range(plan.servers))
    addresses = [f"{socket.gethostbyname(host)}:{BARE_PORTS + before}" for host, before in seats]

    def run(server: int) -> Any:
        words = [machine.program.with_name("bare_commits"), server, int(at), seconds, round(rate / plan.servers),
                 *addresses]
        return json.loads(subprocess.check_output([str(it) for it in words], timeout=at + seconds + 30 - time.time()))

    return {"index": machine.index, "machines": len(plan.hosts), "bare": each(run, machine.servers), "errors": []}


class Load:
    def __init__(self, machine: Machine, at: float, seconds: int) -> None:
        self.machine, self.at, self.seconds = machine, at, seconds
        self.errors: list[str] = []
        self.reports: dict[str, list[Any]] = {"bench": [], "verify": [], "stalled": []}

    def run(self, rate: float, options: list[str], staged: faults.Faults | None) -> dict[str, Any]:
        machine = self.machine
        logs = {it: it.stat().st_size for it in machine.dir.glob("*.log")}
        jobs: list[Callable[[], None]] = staged.jobs() if staged else []
        for gateway in machine.gateways:
            jobs += [partial(self.bench, gateway, rate, options), partial(self.verify, gateway, bool(staged)),
                     partial(self.count_stalled, gateway)]
        each(self.attempt, jobs, max(1, len(jobs)))
        logged = b"".join(it.read_bytes()[start:] for it, start in logs.items()).decode(errors="replace")
        self.errors += re.findall(r".*panicked.*\n.*", logged)
        self.errors += [f"{name} is not running" for name in machine.names() if not machine.pid_of(name)]
        return {"index": machine.index, "machines": len(machine.plan.hosts), "servers": machine.plan.servers,
                "at": self.at, "errors": self.errors, "is_staged": bool(staged), **self.reports,
                "cuts": staged.cuts if staged else [], "operator": staged.operator if staged else {},
                "proposals": collections.Counter(re.findall(r"why=(\w+)", logged))}

    def attempt(self, job: Callable[[], None]) -> None:
        try:
            job()
        except (OSError, RuntimeError, KeyError, ValueError) as error:
            self.errors.append(repr(error))

    def bench(self, gateway: int, rate: float, options: list[str]) -> None:
        machine, volumes = self.machine, self.machine.plan.volumes_of(gateway)
        outcome = machine.ask(
            "bench", machine.uri(gateway, "{n}"), "--json", "--histograms", "--force", "--no-fill", "--threads=1",
            "--volumes", volumes, "--rate", rate * volumes / machine.plan.volumes, "--seed", gateway + 1,
            "--start-at", self.at - WARMUP_SECONDS, f"--warmup={WARMUP_SECONDS}s", f"--duration={self.seconds}s",
            "--interval=1s", *options)
        if outcome.returncode:
            raise RuntimeError(f"bench on g{gateway}: {outcome.stderr[-500:]}")
        self.reports["bench"].append(json.loads(outcome.stdout) | {"volumes": volumes})

    def verify(self, gateway: int, has_outage: bool) -> None:
        """It is told when the whole site is dark, so that it judges promise 5 too."""
        command = self.machine.holdfast("verify", self.machine.uri(gateway, "verified"), "--json", "--force",
                                        "--events", "--span=4M", "--rate=40", "--depth=4", "--duration=1h")
        events = {faults.ALL_DARK + 2: "outage-began", faults.SITE_RETURNS - 2: "outage-ended"} if has_outage else {}
        sleep_until(self.at)
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
            for second, event in events.items():
                sleep_until(self.at + second)
                print(event, file=process.stdin, flush=True)
            sleep_until(self.at + self.seconds)
            verdict, complaint = process.communicate()
        self.reports["verify"] += [json.loads(verdict)] if verdict else []
        if process.returncode:
            raise RuntimeError(f"verify on g{gateway}: {complaint[-500:]}")

    def count_stalled(self, gateway: int) -> None:
        """For each second, by the gateway's metrics, which can be two seconds old."""
        opener, counts = urllib.request.build_opener(urllib.request.ProxyHandler({})), []
        for second in range(self.seconds):
            sleep_until(self.at + second)
            with opener.open(f"http://{self.machine.metrics_address(gateway)}/metrics", timeout=10) as page:
                stalls = re.findall(rb"^holdfast_volume_stalled_seconds\{.*\} (\S+)", page.read(), re.MULTILINE)
            counts.append(sum(float(it) >= STALLED_SECONDS for it in stalls))
        self.reports["stalled"].append(counts)
