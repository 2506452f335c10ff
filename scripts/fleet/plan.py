"""Which machine runs what. Every machine works that out alone, from the same plan."""

import dataclasses
import json
import random
from pathlib import Path

# The first machines each run a manager and an etcd member, and nothing else.
MANAGERS = 3


@dataclasses.dataclass
class Plan:
    hosts: list[str]
    servers: int = 300
    racks: int = 15
    pools: int = 1
    drives: int = 12
    drive_mib: int = 384
    shards: int = 1
    flush: str = "20us"
    poll: str = "0s"
    gateways: int = 300
    volumes: int = 40_000

    @staticmethod
    def load(folder: Path) -> "Plan":
        return Plan(**json.loads((folder / "plan.json").read_text()))

    def save(self, folder: Path) -> None:
        (folder / "plan.json").write_text(json.dumps(dataclasses.asdict(self)))

    def share(self, count: int, machine: int) -> range:
        """Which of so many servers or gateways the machine runs."""
        return range(machine - MANAGERS, count, len(self.hosts) - MANAGERS) if machine >= MANAGERS else range(0)

    def seat(self, number: int) -> tuple[str, int]:
        """The host of a server or gateway, and how many of its kind come before it there."""
        before, machine = divmod(number, len(self.hosts) - MANAGERS)
        return self.hosts[MANAGERS + machine], before

    def pool_with(self, server: int) -> range:
        """A gateway uses the pool of the server with its number."""
        return range(server % self.pools, self.servers, self.pools)

    def pool_options(self, number: int) -> list[str]:
        """For the drives of this server, or the volumes of this gateway."""
        return [f"--pool=p{number % self.pools}"] if self.pools > 1 else []

    def rack_of(self, server: int) -> int:
        return server // self.pools % self.racks

    def volumes_of(self, gateway: int) -> int:
        return len(range(gateway, self.volumes, self.gateways))

    def dead_drives(self, seed: int) -> set[tuple[int, int]]:
        """One in a hundred, each as its server and its number there."""
        total = self.servers * self.drives
        return {divmod(it, self.drives) for it in random.Random(seed).sample(range(total), max(1, total // 100))}
