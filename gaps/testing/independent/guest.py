"""Guests. A Machine is one run of a guest on one host, and a Guest starts a new one after each power cut."""

import random
import threading
import time
from contextlib import contextmanager, nullcontext, suppress

from host import Ended, Process
from queues import NbdQueue, TcpQueue, VhostQueue, WriteThroughQueue
from record import BLOCK, Boot
from workload import DENSE, MIB, Workload, request


class Machine:
    """It keeps its connections open until it ends. `frontend` is "nbd", "write-through", "tcp" or "vhost".

    With "vhost", only `load` and `ring` use vhost-user-blk. Its other requests go over NBD, beside those.
    """

    def __init__(self, world, host, volume, shape=DENSE, frontend="nbd", program="qemu"):
        self.world, self.host, self.volume, self.shape, self.frontend = world, host, volume, shape, frontend
        self.process, self.boot, self.boot_index = Process(host, volume, program), None, None
        self.spare, self.rings, self.workers, self.pausing = [], [], [], False
        self.turn = threading.Lock() if frontend == "tcp" else nullcontext()  # TCP allows one connection.

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.end()

    def end(self):
        self.process.end()

    @contextmanager
    def queue(self):
        with self.turn:
            try:
                queue = self.spare.pop()
            except IndexError:
                queue = self._new_queue()
            yield queue
            self.spare.append(queue)

    def _new_queue(self):
        disk = self.process, self.volume, self.shape
        if self.frontend == "tcp":
            cluster, name = self.world.cluster, random.choice([self.volume, self.world.full_names[self.volume]])
            return TcpQueue(self.process, name, self.shape, cluster.nbd_address, lambda: cluster.nbd_tls(self.volume))
        return WriteThroughQueue(*disk) if self.frontend == "write-through" else NbdQueue(*disk)

    def ring(self, index=0):
        while len(self.rings) <= index:
            self.rings.append(VhostQueue(self.process, self.volume, self.shape))
        return self.rings[index]

    def start(self, origin):
        """Reads the whole disk, which must be as `origin` says. All later requests are recorded."""
        image = self.image()
        self.boot = Boot(self.volume, origin, time.monotonic(), image)
        self.boot_index = self.world.add_boot(self.boot)
        return self

    def take_over_from(self, source):
        """The guest is the same one, so a migration's two ends have one history."""
        self.boot, self.boot_index = source.boot, source.boot_index
        return self

    def submit(self, batch, queue=None):
        self.boot.requests.extend(batch)
        with nullcontext(queue) if queue else self.queue() as queue:
            queue.submit(batch)

    def read_back(self):
        self.boot.requests.extend(self._read_all())

    def image(self):
        return [value for read in self._read_all() for value in read.values or [None]]

    def _read_all(self):
        """Returns the reads of a whole disk. Many go at once, so a stalled group hides no other's answer."""

        def read(offsets, length):
            batch = [request("read", offset, length) for offset in offsets]
            with self.queue() as queue:
                queue.submit(batch)
            return batch

        reads, length = [], MIB if self.shape.stride == 1 else BLOCK
        step = 8 * MIB if length == MIB else MIB
        for start in range(0, self.shape.size, step):
            for r in read(range(start, min(start + step, self.shape.size), length), length):
                reads += read(range(r.offset, r.offset + length, BLOCK), BLOCK) if r.error else [r]
        return reads

    def load(self, queues=2, slowness=1, only_reads=False):
        """Sends random requests until `pause`."""
        workload = Workload(self.shape, self.world.unaligned, random.Random(self.world.random.random()))

        def work(ring):
            while not self.pausing:
                # Every other two seconds have no flush, so that unflushed writes meet the faults too.
                flushing = (time.monotonic() + self.boot_index) % 4 < 2
                batch = [workload.draw(flushing) for _ in range(workload.random.choice([1, 1, 2, 4, 8]))]
                if batch := [r for r in batch if r.kind == "read" or not only_reads]:
                    self.submit(batch, ring)
                self.process.check()
                time.sleep(workload.random.expovariate(1 / (self.world.pause * slowness)))

        self.pausing = False
        rings = [self.ring(index) if self.frontend == "vhost" else None for index in range(queues)]
        self.workers = [self.world.spawn(work, ring) for ring in rings]

    def pause(self):
        """Returns when all of the load has been answered."""
        self.pausing = True
        for worker in self.workers:
            worker.join()


class Guest:
    """Loads one volume on the first host until it is `stopping`."""

    def __init__(self, world, volume, shape, origin, queues=2, frontend="nbd", slowness=1):
        self.world, self.volume, self.shape, self.origin = world, volume, shape, origin
        self.queues, self.frontend, self.slowness = queues, frontend, slowness
        self.may_boot = threading.Lock()  # Held during a snapshot, which so belongs to one boot.
        self.machine, self.stopping = None, False
        self.thread = world.spawn(self._live)

    def is_up(self):
        return self.machine is not None and self.machine.process.is_running()

    def submit(self, batch):
        """Runs some requests beside the guest's own."""
        self.machine.submit(batch)

    def read_back(self):
        self.machine.read_back()

    def _live(self):
        while not self.stopping:
            with suppress(Ended), self._boot() as machine:
                machine.load(self.queues, self.slowness)
                while self.is_up() and not self.stopping:
                    time.sleep(0.02)
                machine.pause()

    def _boot(self):
        program = "qemu" if self.frontend == "vhost" else self.world.random.choice(["qemu", "tool"])
        with self.may_boot:
            machine = Machine(self.world, self.world.host, self.volume, self.shape, self.frontend, program)
            try:
                self.machine = machine.start(self.origin)
            except Ended:
                machine.end()
                raise
            self.origin = ["crash", machine.boot_index]
            return machine
