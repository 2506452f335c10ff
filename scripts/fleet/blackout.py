"""A cut of everything at once, gateways and their clients too. The guests then all start together."""

import subprocess
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from . import faults
from .load import WARMUP_SECONDS, Load
from .machine import Machine
from .plan import MANAGERS

# In seconds from the start of the load.
CUT, RETURN, END = 8, 20, 70


class Blackout(Load):
    def __init__(self, machine: Machine, at: float, rate: float, options: list[str], seed: int) -> None:
        super().__init__(machine, at, END, rate, options)
        self.power = faults.Power(machine, at, seed)

    def strike(self) -> dict[str, Any]:
        machine, events = self.machine, {CUT + faults.SILENT_SECONDS + 2: "guest-died"}
        jobs: list[Callable[[], None]] = [self.measure, *(partial(self.of_server, it) for it in machine.servers)]
        jobs += [self.of_control_plane] if machine.index < MANAGERS else []
        for it in machine.gateways:
            jobs += [partial(self.of_gateway, it), partial(self.verify, it, events)]
        return self.record(jobs, self.power) | {"is_staged": False, "returned_at": self.at + RETURN}

    def of_server(self, server: int) -> None:
        self.power.cut_server(server, CUT)
        self.power.restore_server(server, RETURN)

    def of_control_plane(self) -> None:
        self.power.cut(["manager", "etcd"], CUT)
        self.power.restore_control_plane(RETURN)

    def of_gateway(self, gateway: int) -> None:
        """Its shared memory stays, since without a reboot its loss would bar the verifying guest."""
        machine = self.machine
        with subprocess.Popen(machine.holdfast(*self.generator(gateway, self.at, WARMUP_SECONDS, END)),
                              stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as earlier:
            self.power.cut([f"g{gateway}"], CUT)
            if earlier.poll() is not None:
                self.errors.append(f"bench on g{gateway}, before the cut: {earlier.communicate()[1][-500:]}")
            earlier.kill()
        self.power.wait_for(RETURN)
        machine.start_gateway(gateway)
        # As a hypervisor does, it starts its guests again until their disks are there.
        while True:
            outcome = machine.ask(*self.generator(gateway, time.time(), 0, max(5, int(self.at + END - time.time()))))
            if "running for" in outcome.stderr or time.time() > self.at + END:
                return self.note(gateway, outcome)
            time.sleep(0.5)
