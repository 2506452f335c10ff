"""Guests that behave as QEMU does: after a lost connection they resend what was not answered."""

import itertools
import random
import threading
import time
from dataclasses import dataclass

from nbd_client import Connection
from record import BLOCK, NEVER, SECTOR, Boot, Request, contents, values

MIB = 1 << 20
_ids = itertools.count(1)


def request(kind, offset=0, length=0, fua=False):
    return Request(next(_ids), kind, offset, length, fua)


class HostLost(Exception):
    """The hypervisor has lost power, and its guests with it."""


class Host:
    """The hypervisor. `cuts` rises just before its power goes, and `powered` is set again after."""

    def __init__(self, socket_dir):
        self.socket_dir, self.cuts, self.powered = socket_dir, 0, threading.Event()
        self.powered.set()

    def await_power(self):
        while True:
            cuts = self.cuts
            if self.powered.wait() and cuts == self.cuts:
                return cuts


@dataclass
class Shape:
    """A guest uses `size` bytes of its volume. With a stride above 1, their blocks lie that far apart."""

    size: int
    stride: int = 1

    def place(self, offset):
        return offset // BLOCK * self.stride * BLOCK + offset % BLOCK


class Queue:
    """One connection to a disk, for a guest that started after the host's `cuts`-th power cut."""

    def __init__(self, host, export, shape, cuts):
        self.host, self.export, self.shape, self.cuts = host, export, shape, cuts
        self.connection = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.connection:
            self.connection.close()
            self.connection = None

    def submit(self, batch):
        """Sends the requests together, and returns when all are answered."""
        for r in batch:
            r.batch = batch[0].id
        while waiting := {r.id: r for r in batch if r.end == NEVER}:
            try:
                if not self.connection:
                    self.connection = Connection(f"{self.host.socket_dir}/{self.export}.sock", self.export)
                    self._check_host()
                self._exchange(waiting)
            except OSError:
                self.__exit__()
                self._check_host()
                time.sleep(random.uniform(0, 0.05))

    def _check_host(self):
        if self.host.cuts != self.cuts:
            raise HostLost

    def _exchange(self, waiting):
        try:
            for r in waiting.values():
                data = contents(r.id, r.offset, r.length) if r.kind == "write" else b""
                r.start = min(r.start, time.monotonic())
                self.connection.send(r.id, r.kind, self.shape.place(r.offset), r.length, r.fua, data)
        except OSError:
            pass  # Answers may still be waiting in the socket.
        lengths = {r.id: r.length for r in waiting.values() if r.kind == "read"}
        while waiting:
            handle, error, data = self.connection.receive(lengths)
            r = waiting.pop(handle)
            r.error, r.end = error, time.monotonic()
            r.values = values(data, r.offset) if data else None

    def read_all(self):
        """Returns the reads of a whole disk. Many go at once, so a stalled group hides no other's answer."""

        def read(offsets, length):
            batch = [request("read", offset, length) for offset in offsets]
            self.submit(batch)
            return batch

        reads, length = [], MIB if self.shape.stride == 1 else BLOCK
        step = 8 * MIB if length == MIB else MIB
        for start in range(0, self.shape.size, step):
            for r in read(range(start, min(start + step, self.shape.size), length), length):
                reads += read(range(r.offset, r.offset + length, BLOCK), BLOCK) if r.error else [r]
        return reads

    def image(self):
        return [value for read in self.read_all() for value in read.values or [None]]


class Guest:
    """Loads one volume from several queues, and boots again whenever its host has lost power."""

    def __init__(self, world, volume, shape, origin, queues=2):
        self.world, self.volume, self.shape, self.origin = world, volume, shape, origin
        self.queues, self.random = queues, random.Random(world.random.random())
        self.may_boot = threading.Lock()  # Held during a snapshot, which so belongs to one boot.
        self.boot = self.boot_index = self.cuts = None
        self.stopping, self.log_end = False, 0
        self.thread = world.spawn(self._live)

    def is_up(self):
        return self.cuts == self.world.host.cuts

    def queue(self):
        return Queue(self.world.host, self.volume, self.shape, self.cuts)

    def submit(self, batch):
        """Runs some requests beside the guest's own."""
        self.boot.requests += batch
        with self.queue() as queue:
            queue.submit(batch)

    def read_back(self):
        with self.queue() as queue:
            self.boot.requests.extend(queue.read_all())

    def _live(self):
        while not self.stopping:
            try:
                self._boot()
            except HostLost:
                continue
            for thread in [self.world.spawn(self._work) for _ in range(self.queues)]:
                thread.join()
            while self.is_up() and not self.stopping:
                time.sleep(0.05)

    def _boot(self):
        with self.may_boot:
            cuts = self.world.host.await_power()
            with Queue(self.world.host, self.volume, self.shape, cuts) as queue:
                image = queue.image()
            self.boot = Boot(self.volume, self.origin, time.monotonic(), image)
            self.boot_index, self.cuts = self.world.add_boot(self.boot), cuts
            self.origin = ["crash", self.boot_index]

    def _work(self):
        with self.queue() as queue:
            while not self.stopping:
                # Every other two seconds have no flush, so that unflushed writes meet the faults too.
                flushing = (time.monotonic() + self.boot_index) % 4 < 2
                batch = [self._draw(flushing) for _ in range(self.random.choice([1, 1, 2, 4, 8]))]
                self.boot.requests.extend(batch)
                try:
                    queue.submit(batch)
                except HostLost:
                    return
                time.sleep(self.random.expovariate(1 / self.world.pause))

    def _draw(self, flushing):
        """Half of the requests fall on a few blocks around the ends of objects, and so overlap."""
        draw, blocks = self.random, self.shape.size // BLOCK
        if draw.random() < self.world.unaligned:
            return self._draw_unaligned(flushing)
        crowded = draw.random() < 0.5
        block = 256 * draw.randint(1, 3) + draw.randint(-6, 2) if crowded else draw.randrange(blocks)
        longest = blocks - block if self.shape.stride == 1 else 1
        length = min(draw.choice([1, 1, 1, 1, 2, 4, 8, 32]), longest) * BLOCK
        kinds = {"read": 35, "write": 42, "sectors": 5, "trim": 2, "zero": 1, "flush": 15 * flushing}
        kind = draw.choices(list(kinds), list(kinds.values()))[0]
        if kind == "flush":
            return request(kind)
        if kind == "sectors":
            first = draw.randrange(1, 8)
            return request("write", block * BLOCK + first * SECTOR, draw.randint(1, 8 - first) * SECTOR)
        return request(kind, block * BLOCK, length, kind == "write" and flushing and draw.random() < 0.1)

    def _draw_unaligned(self, flushing):
        """Appends to a log, or begins and ends at any sector: mostly among the crowded blocks.

        Trims keep to the end of a fourth object, since the judge can prove less about the blocks that they cut.
        """
        draw = self.random
        kind = draw.choices(["append", "write", "read", "trim", "zero"], [30, 40, 24, 3, 3])[0]
        length = draw.choice([1, 2, 3, 7, 8, 9, 16, 21, 67]) * SECTOR
        end_of_object = 4 if kind in ("trim", "zero") else draw.randint(1, 4)
        offset = (end_of_object * MIB + draw.randint(-48, 16) * SECTOR) % self.shape.size
        if kind == "append":
            kind, offset = "write", self.log_end
        elif kind in ("write", "read") and draw.random() < 0.4:
            offset = draw.randrange(0, self.shape.size, SECTOR)
        room = self.shape.size - offset if self.shape.stride == 1 else BLOCK - offset % BLOCK
        length = min(length, room)
        if offset == self.log_end:
            self.log_end = (offset + length) % self.shape.size
        return request(kind, offset, length, kind == "write" and flushing and draw.random() < 0.2)
