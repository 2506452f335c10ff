"""A tenant who keeps taking snapshots, cloning, rolling back and deleting, whatever is broken.

A command that fails is repeated until it succeeds, as the documents allow. So between two commands
it is known exactly which volumes and snapshots must exist.
"""

import itertools
import random
import threading
import time

from cluster import PATIENCE, wait_until
from guest import Guest, HostLost, Queue
from record import Snapshot

EXISTS, GONE = ["already"], ["there is no", "There is no", "has no snapshot"]
QUICKLY = ["--timeout", "10s"]


class Tenant:
    """Has a volume for good, and at times a second one, which is blank or a clone of the first."""

    def __init__(self, world, name, shape, most_snapshots):
        self.world, self.cluster, self.name, self.shape = world, world.cluster, name, shape
        self.most_snapshots, self.random = most_snapshots, random.Random(world.random.random())
        self.guests, self.snapshots, self.parent = {}, [], None
        self.second, self.numbers = f"{name}-second", itertools.count()
        self.busy = threading.Lock()
        self.create(name)
        world.spawn(self._act)

    def names(self):
        return [*self.guests, *self.snapshots]

    def _act(self):
        actions = [self.take_snapshot] * 4 + [self.roll_back, self.change_second, self.change_second]
        while True:
            time.sleep(self.random.uniform(0.05, 0.6))
            self.world.tenants_may_act.wait()
            with self.busy:
                crowded = len(self.snapshots) > self.most_snapshots
                (self.delete_snapshot if crowded else self.random.choice(actions))()

    def _start_guest(self, volume, origin):
        self.cluster.insist("volume", "uri", volume, *QUICKLY)
        guest = self.guests[volume] = Guest(self.world, volume, self.shape, origin)
        wait_until(guest.is_up, f"{volume} to be read", 3 * PATIENCE)

    def _stop_guest(self, volume):
        guest = self.guests.pop(volume)
        guest.stopping = True
        wait_until(lambda: not guest.thread.is_alive(), f"{volume}'s last answers", 3 * PATIENCE)

    def create(self, volume):
        self.cluster.insist(
            "volume", "create", volume, "--size", self.shape.size * self.shape.stride, done=EXISTS
        )
        self._start_guest(volume, ["blank"])

    def take_snapshot(self):
        guest = self.random.choice(list(self.guests.values()))
        name = f"{guest.volume}@s{next(self.numbers)}"
        with guest.may_boot:
            start = time.monotonic()
            if self.cluster.run("snapshot", "create", name, *QUICKLY).returncode:
                self.cluster.insist("snapshot", "create", name, *QUICKLY, done=EXISTS)
                wait_until(lambda: self._is_ready(name), f"{name} to be ready", 3 * PATIENCE)
            taken = Snapshot(guest.boot_index, start, time.monotonic(), guest.is_up())
        self.world.record.snapshots[name] = taken
        self.snapshots.append(name)
        self.read_snapshot(name)

    def _is_ready(self, name):
        listed = self.cluster.json("snapshot", "list")
        return any(f"{s['volume']}@{s['name']}" == name and s["state"] == "ready" for s in listed)

    def read_snapshot(self, name):
        snapshot, host, image = self.world.record.snapshots[name], self.world.host, None
        self.cluster.insist("volume", "uri", name, *QUICKLY)
        while not image:
            try:
                with Queue(host, name, self.shape, host.await_power()) as queue:
                    image = queue.image()
            except HostLost:
                pass
        snapshot.readings += 1
        if image not in snapshot.images:
            snapshot.images.append(image)
        self.cluster.insist("volume", "detach", name, *QUICKLY)

    def delete_snapshot(self):
        name = self.random.choice([name for name in self.snapshots if name != self.parent])
        self.read_snapshot(name)
        self.cluster.insist("snapshot", "delete", name, done=GONE)
        self.snapshots.remove(name)

    def roll_back(self):
        if self.snapshots:
            name = self.random.choice(self.snapshots)
            volume = name.split("@")[0]
            self._stop_guest(volume)
            self.cluster.insist("snapshot", "rollback", name, *QUICKLY)
            self._start_guest(volume, ["snapshot", name])

    def change_second(self):
        """The second volume always has the same name, so each inherits it from a deleted one."""
        own = [name for name in self.snapshots if name.startswith(f"{self.name}@")]
        if self.parent and self.random.random() < 0.4:
            self.cluster.insist("volume", "flatten", self.second, *QUICKLY)
            self.parent = None
        elif self.second in self.guests:
            self._stop_guest(self.second)
            self.cluster.insist("volume", "delete", self.second, "--with-snapshots", *QUICKLY, done=GONE)
            self.snapshots, self.parent = own, None
        elif own and self.random.random() < 0.7:
            self.parent = self.random.choice(own)
            self.cluster.insist("volume", "clone", self.parent, self.second, done=EXISTS)
            self._start_guest(self.second, ["snapshot", self.parent])
        else:
            self.create(self.second)
