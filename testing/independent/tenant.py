"""A tenant who keeps taking snapshots, cloning, rolling back and deleting, whatever is broken.

A command that fails is repeated until it succeeds, as the documents allow. So between two commands
it is known exactly which volumes and snapshots must exist, and with what size and limit.
"""

import itertools
import random
import threading
import time
from contextlib import suppress

import snapshots
from cluster import EXISTS, GONE, PATIENCE, QUICKLY, wait_until
from guest import Guest
from host import Ended, Process
from nbd_client import Connection
from record import BLOCK


class Tenant:
    """Has a volume for good, and at times a second one, which is blank or a clone of the first."""

    def __init__(self, world, name, shape, most_snapshots, queues=2):
        self.world, self.cluster, self.name, self.shape = world, world.cluster, name, shape
        self.most_snapshots, self.random = most_snapshots, random.Random(world.random.random())
        self.guests, self.snapshots, self.parent, self.queues = {}, [], None, queues
        self.second, self.numbers = f"{name}-second", itertools.count()
        self.busy = threading.Lock()
        self.size, self.iops = shape.size * shape.stride, None
        self.create(name)

    def names(self):
        return [*self.guests, *self.snapshots, f"{self.name}: {self.size} bytes, {self.iops} iops"]

    def is_unlisted(self, name):
        """Whether a snapshot may exist although `names` lacks it."""
        return False

    def actions(self):
        return [self.take_snapshot] * 4 + [self.roll_back, self.change_second, self.change_second, self.grow]

    def keep_acting(self):
        actions = self.actions()
        while True:
            time.sleep(self.random.uniform(0.05, 0.6))
            self.world.tenants_may_act.wait()
            with self.busy:
                crowded = len(self.snapshots) > self.most_snapshots
                (self.delete_snapshot if crowded else self.random.choice(actions))()

    def _start_guest(self, volume, origin):
        self.cluster.insist("volume", "uri", volume, *QUICKLY)
        frontend = self.random.choice(["nbd", "nbd", "vhost"])
        guest = self.guests[volume] = Guest(self.world, volume, self.shape, origin, self.queues, frontend)
        wait_until(guest.is_up, f"{volume} to be read", 3 * PATIENCE)

    def _stop_guest(self, volume):
        guest = self.guests.pop(volume)
        guest.stopping = True
        wait_until(lambda: not guest.thread.is_alive(), f"{volume}'s last answers", 3 * PATIENCE)

    def create(self, volume):
        size = self.shape.size * self.shape.stride
        self.cluster.insist("volume", "create", volume, "--size", size, *self.world.any_pool(), done=EXISTS)
        self._start_guest(volume, ["blank"])

    def take_snapshot(self):
        guest = self.random.choice(list(self.guests.values()))
        name = f"{guest.volume}@s{next(self.numbers)}"
        with guest.may_boot:
            snapshots.take(self.world, guest.machine, name)
        self.read_snapshot(name)
        self.snapshots.append(name)

    def read_snapshot(self, name):
        others = [s for s in self.snapshots if s != name and s.split("@")[0] == name.split("@")[0]]
        snapshots.read(self.world, name, self.shape, others and self.random.choice(others))

    def delete_snapshot(self):
        name = self.random.choice([name for name in self.snapshots if name != self.parent])
        self.read_snapshot(name)
        if self.random.random() < 0.5:
            snapshots.delete_beneath_a_reader(self.world, name, self.shape)
        else:
            self.cluster.insist("snapshot", "delete", name, done=GONE)
        self.snapshots.remove(name)

    def grow(self):
        """The limit is too high to slow the guest."""
        size, iops = self.size + BLOCK * self.random.choice([1, 7, 300]), self.random.randrange(10**6, 10**7)
        self.cluster.insist("volume", "resize", self.name, "--size", size, *QUICKLY)
        self.cluster.insist("volume", "limit", self.name, "--iops", iops, *QUICKLY)
        added, self.size, self.iops = size - self.size, size, iops
        process = Process(self.world.host, self.name, "tool")
        with suppress(OSError, Ended), Connection(process.dial(f"{self.name}.sock"), self.name) as disk:
            if disk.size == size:
                disk.send(0, "read", size - added, added)
                _, error, data = disk.receive({0: added})
                if any(data) or (error and time.monotonic() < self.world.record.loss_accepted):
                    self.world.complain("isolation", f"what {self.name} gained is not zeros: errno {error}")
                self.world.reached["resizes"] += 1
        process.end()

    def roll_back(self):
        if self.snapshots:
            name = self.random.choice(self.snapshots)
            volume = name.split("@")[0]
            self._stop_guest(volume)
            self.cluster.insist("snapshot", "rollback", name, "--purge", *QUICKLY)
            self._start_guest(volume, ["snapshot", name])

    def change_second(self):
        """The second volume always has the same name, so each inherits it from a deleted one."""
        own = [name for name in self.snapshots if name.startswith(f"{self.name}@")]
        if self.parent and self.random.random() < 0.4:
            self.cluster.insist("volume", "flatten", self.second, *QUICKLY)
            self.parent = None
        elif self.second in self.guests:
            self.delete_second()
        elif own and self.random.random() < 0.7:
            self.clone(self.random.choice(own))
        else:
            self.create(self.second)

    def clone(self, snapshot):
        self.parent = snapshot
        self.cluster.insist("volume", "clone", snapshot, self.second, *self.world.any_pool(), done=EXISTS)
        self._start_guest(self.second, ["snapshot", snapshot])

    def delete_second(self):
        self._stop_guest(self.second)
        self.cluster.insist("volume", "delete", "--purge", self.second, "--with-snapshots", *QUICKLY, done=GONE)
        self.forget_second()

    def forget_second(self):
        self.snapshots, self.parent = [name for name in self.snapshots if name.startswith(f"{self.name}@")], None
