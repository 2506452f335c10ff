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

from . import faults, usage
from .machine import BARE_PORTS, Machine, each, sleep_until
from .plan import MANAGERS

WARMUP_SECONDS = 2
# A volume counts as not served once a request has waited this long.
STALLED_SECONDS = 1
# Of each gateway's volumes, so many are asked what their slowest commits waited for.
ASKED_VOLUMES = 2


def heading(machine: Machine) -> dict[str, Any]:
    return {"index": machine.index, "machines": len(machine.plan.hosts), "is_manager": machine.index < MANAGERS}


def bare(machine: Machine, at: float, seconds: int, rate: float) -> dict[str, Any]:
    """One process stands for each server, and speaks to those of its pool."""
    plan = machine.plan

    def run(server: int) -> Any:
        pool = plan.pool_with(server)
        addresses = [f"{socket.gethostbyname(host)}:{BARE_PORTS + before}" for host, before in map(plan.seat, pool)]
        words = [machine.program.with_name("bare_commits"), pool.index(server), int(at), seconds,
                 round(rate / plan.servers), *addresses]
        return json.loads(subprocess.check_output([str(it) for it in words], timeout=at + seconds + 30 - time.time()))

    jobs = [partial(usage.rates, at, seconds), *(partial(run, it) for it in machine.servers)]
    rates, *runs = each(lambda job: job(), jobs)
    return {**heading(machine), "bare": runs, "usage": rates, "errors": []}


class Load:
    def __init__(self, machine: Machine, at: float, seconds: int, rate: float, options: list[str]) -> None:
        self.machine, self.at, self.seconds, self.rate, self.options = machine, at, seconds, rate, options
        self.errors: list[str] = []
        self.reports: dict[str, list[Any]] = {it: [] for it in ("bench", "verify", "stalled", "writes", "slowest")}
        self.usage: dict[str, float] = {}

    def run(self, staged: faults.Faults | None) -> dict[str, Any]:
        jobs: list[Callable[[], None]] = [self.measure, *(staged.jobs() if staged else [])]
        events = {faults.ALL_DARK + 2: "outage-began", faults.SITE_RETURNS - 2: "outage-ended"} if staged else {}
        for it in self.machine.gateways:
            jobs += [partial(self.bench, it), partial(self.verify, it, events), partial(self.watch, it)]
        return self.record(jobs, staged) | {"is_staged": bool(staged)}

    def record(self, jobs: list[Callable[[], None]], power: faults.Power | None) -> dict[str, Any]:
        """Runs the jobs together."""
        machine = self.machine
        logs = {it: it.stat().st_size for it in machine.dir.glob("*.log")}
        each(self.attempt, jobs, len(jobs))
        logged = b"".join(it.read_bytes()[start:] for it, start in logs.items()).decode(errors="replace")
        self.errors += re.findall(r".*panicked.*\n.*", logged)
        self.errors += [f"{name} is not running" for name in machine.names() if not machine.pid_of(name)]
        return {**heading(machine), "servers": machine.plan.servers, "usage": self.usage,
                "at": self.at, "errors": self.errors, **self.reports,
                "cuts": power.cuts if power else [], "operator": power.operator if power else {},
                "proposals": collections.Counter(re.findall(r"why=(\w+)", logged))}

    def attempt(self, job: Callable[[], None]) -> None:
        try:
            job()
        except (OSError, RuntimeError, KeyError, ValueError) as error:
            self.errors.append(repr(error))

    def measure(self) -> None:
        self.usage = usage.rates(self.at, self.seconds)

    def generator(self, gateway: int, at: float, warmup: int, seconds: int) -> list[object]:
        """The words of its command."""
        machine, volumes = self.machine, self.machine.plan.volumes_of(gateway)
        return ["bench", machine.uri(gateway, "{n}"), "--json", "--histograms", "--force", "--no-fill", "--threads=1",
                "--volumes", volumes, "--rate", self.rate * volumes / machine.plan.volumes, "--seed", gateway + 1,
                "--start-at", at - warmup, f"--warmup={warmup}s", f"--duration={seconds}s", "--interval=1s",
                *self.options]

    def bench(self, gateway: int) -> None:
        self.note(gateway, self.machine.ask(*self.generator(gateway, self.at, WARMUP_SECONDS, self.seconds)))

    def note(self, gateway: int, outcome: "subprocess.CompletedProcess[str]") -> None:
        if outcome.returncode:
            raise RuntimeError(f"bench on g{gateway}: {outcome.stderr[-500:]}")
        self.reports["bench"].append(json.loads(outcome.stdout) | {"volumes": self.machine.plan.volumes_of(gateway)})

    def verify(self, gateway: int, events: dict[int, str]) -> None:
        """It is told of events, at these seconds, so that it judges promise 5 too."""
        command = self.machine.holdfast("verify", self.machine.uri(gateway, "verified"), "--json", "--force",
                                        "--events", "--span=4M", "--rate=40", "--depth=4", "--duration=1h")
        sleep_until(self.at)
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
            for second, event in events.items():
                sleep_until(self.at + second)
                if process.poll() is None:
                    print(event, file=process.stdin, flush=True)
            sleep_until(self.at + self.seconds)
            verdict, complaint = process.communicate()
        self.reports["verify"] += [json.loads(verdict)] if verdict else []
        if process.returncode:
            raise RuntimeError(f"verify on g{gateway}: {complaint[-500:]}")

    def watch(self, gateway: int) -> None:
        """Counts for each second by the gateway's metrics, which can be two seconds old, and outlast a failed load."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        stalled: list[int] = []
        writes: list[float] = []
        self.reports["stalled"].append(stalled)
        self.reports["writes"].append(writes)
        for second in range(self.seconds):
            sleep_until(self.at + second)
            with opener.open(f"http://{self.machine.metrics_address(gateway)}/metrics", timeout=10) as response:
                page = response.read().decode()
            stalled.append(sum(it >= STALLED_SECONDS for it in readings(page, "stalled_seconds")))
            writes.append(sum(readings(page, "writes_total")))
        sleep_until(self.at + self.seconds)
        for number in range(min(ASKED_VOLUMES, self.machine.plan.volumes_of(gateway))):
            listed = json.loads(self.machine.ask("volume", "slow", f"g{gateway}-{number}", "--json").stdout or "[]")
            self.reports["slowest"] += [it for it in listed if time.time() - it["seconds_ago"] >= self.at]


def readings(page: str, metric: str) -> list[float]:
    return [float(it) for it in re.findall(rf"^holdfast_volume_{metric}\{{.*\}} (\S+)", page, re.MULTILINE)]
