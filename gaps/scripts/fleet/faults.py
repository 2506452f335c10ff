"""The staged faults. Each machine harms only its own processes, at moments that the clock gives."""

import json
import signal
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from .machine import Machine, each, sleep_until
from .plan import MANAGERS

# In seconds from the start of the load. The first rack also has a manager and an etcd member.
LIMP, LIMP_ENDS, RACK_CUT, RACK_RETURNS, SITE_CUT, ALL_DARK, SITE_RETURNS, OPERATOR, END = (
    10, 25, 35, 45, 48, 58, 70, 105, 140)
STAGES = {"calm": 0, "a server limps": LIMP, "it has stopped": LIMP_ENDS, "a rack is dark": RACK_CUT - 1,
          "it returns": RACK_RETURNS, "the site goes dark": SITE_CUT - 1, "it returns with dead drives": SITE_RETURNS,
          "after the operator": OPERATOR + 15}
LIMPER = 1
# A machine without power is silent, whereas a killed process's connections are reset.
SILENT_SECONDS = 3
VOLUMES_PER_SNAPSHOT = 10


class Faults:
    def __init__(self, machine: Machine, at: float, seed: int) -> None:
        self.machine, self.at, self.dead = machine, at, machine.plan.dead_drives(seed)
        self.cuts: list[dict[str, int]] = []
        self.operator: dict[str, Any] = {}
        self.snapshots = [f"g{gateway}-{number}@before" for gateway in machine.gateways
                          for number in range(0, machine.plan.volumes_of(gateway), VOLUMES_PER_SNAPSHOT)]
        each(lambda it: machine.insist("snapshot", "create", it, unless="exists"), self.snapshots, 4)

    def jobs(self) -> list[Callable[[], None]]:
        """Each needs a thread."""
        jobs: list[Callable[[], None]] = [partial(self.of_server, it) for it in self.machine.servers]
        return [*jobs, self.of_control_plane if self.machine.index < MANAGERS else self.delete_snapshots]

    def wait_for(self, second: float) -> None:
        sleep_until(self.at + second)

    def goes_dark(self, rack: int) -> float:
        """The rack that has just returned goes last."""
        racks = self.machine.plan.racks
        return SITE_CUT + (ALL_DARK - SITE_CUT) * ((rack - 1) % racks) / (racks - 1)

    def cut(self, names: list[str], second: float) -> None:
        self.wait_for(second)
        self.machine.signal(names, signal.SIGSTOP)
        if (late := time.time() - self.at - second) > 1:
            raise RuntimeError(f"{names} lost power {late:.1f} s late, so promise 5 cannot be judged")
        self.wait_for(second + SILENT_SECONDS)
        self.machine.kill(names)

    def cut_server(self, server: int, second: float) -> None:
        self.cut([f"s{server}"], second)
        # The kernel frees a killed process's locks a moment after its command line.
        time.sleep(1)
        outcome = self.machine.ask("drive", "--json", "power-cut", *self.machine.drives(server))
        if outcome.returncode:
            raise RuntimeError(outcome.stderr)
        self.cuts.append(json.loads(outcome.stdout))

    def of_server(self, server: int) -> None:
        machine, rack = self.machine, server % self.machine.plan.racks
        if server == LIMPER:
            self.wait_for(LIMP)
            while time.time() < self.at + LIMP_ENDS:
                for what, seconds in ((signal.SIGSTOP, 0.02), (signal.SIGCONT, 0.08)):
                    machine.signal([f"s{server}"], what)
                    time.sleep(seconds)
        if rack == 0:
            self.cut_server(server, RACK_CUT)
            self.wait_for(RACK_RETURNS)
            machine.start_server(server)
        self.cut_server(server, self.goes_dark(rack))
        for number in (number for its, number in self.dead if its == server):
            machine.drive(server, number).unlink(missing_ok=True)
        self.wait_for(SITE_RETURNS)
        machine.start_server(server)

    def of_control_plane(self) -> None:
        machine, names = self.machine, ["manager", "etcd"]
        if machine.index == 0:
            self.cut(names, RACK_CUT)
            self.wait_for(RACK_RETURNS)
            machine.start_control_plane()
        self.cut(names, self.goes_dark(machine.index))
        self.wait_for(SITE_RETURNS)
        machine.start_control_plane()
        if machine.index == 0:
            self.wait_for(OPERATOR)
            status = machine.status()
            self.operator = {key: len(status[key]) for key in ("stalled_groups", "groups_with_survivor")}
            self.operator |= {"groups": status["groups"], "dead_drives": len(self.dead)}
            if status["groups_with_survivor"]:
                machine.insist("trust-survivor", "--all", "--yes", tries=3)

    def delete_snapshots(self) -> None:
        """They are spread out, so that merges are under way as each rack goes dark."""
        def delete(numbered: tuple[int, str]) -> None:
            self.wait_for(RACK_RETURNS + (ALL_DARK - RACK_RETURNS) * numbered[0] / len(self.snapshots))
            self.machine.insist("snapshot", "delete", numbered[1], unless="no snapshot", tries=END - RACK_RETURNS)

        each(delete, enumerate(self.snapshots), 4)
