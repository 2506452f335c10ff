"""A guest's queues. Like QEMU's, they reconnect for as long as the guest runs, and carry on where they were."""

import random
import socket
import threading
import time

from nbd_client import Connection
from record import NEVER, contents, values
from vhost_client import Ring


class Queue:
    def __init__(self, process, export, shape):
        self.process, self.export, self.shape = process, export, shape
        self.link, self.redial_seconds = None, 0.05
        self.may_redial = threading.Event()  # A story clears it for a guest that is slow to reconnect.
        self.may_redial.set()

    def submit(self, batch):
        """Sends the requests together, and returns when all are answered."""
        for r in batch:
            r.batch = batch[0].id
        self.persist(lambda: self.exchange({r.id: r for r in batch if r.end == NEVER}))

    def persist(self, step):
        while True:
            try:
                if not self.link:
                    self.connect()
                    self.process.check()
                return step()
            except OSError:
                self.close()
                self.process.check()
                self.may_redial.wait()
                time.sleep(random.uniform(0, self.redial_seconds))

    def close(self):
        if self.link:
            self.link.close()
        self.link = None

    def start(self, r):
        """Returns the data to send."""
        data = contents(r.id, r.offset, r.length) if r.kind == "write" else b""
        r.start = min(r.start, time.monotonic())
        return data

    def take_answer(self, waiting, answer):
        handle, error, data = answer
        r, now = waiting.pop(handle), time.monotonic()
        r.values = values(data, r.offset) if data else None
        r.error, r.end = error, now


class NbdQueue(Queue):
    """After a lost connection it resends what was not answered."""

    is_write_through = False

    def connect(self):
        self.link = Connection(self.process.dial(f"{self.export}.sock"), self.export + self.process.id_suffix)

    def exchange(self, waiting):
        try:
            for r in waiting.values():
                # Where every change is promised to be durable, it is judged as if it had FUA, but sent without.
                r.fua |= self.is_write_through and r.kind in ("write", "trim", "zero")
                fua = r.fua and not self.is_write_through
                self.link.send(r.id, r.kind, self.shape.place(r.offset), r.length, fua, self.start(r))
        except OSError:
            pass  # Answers may still be waiting in the socket.
        lengths = {r.id: r.length for r in waiting.values() if r.kind == "read"}
        while waiting:
            self.take_answer(waiting, self.link.receive(lengths))


class WriteThroughQueue(NbdQueue):
    """For a volume that was made with `--cache write-through`."""

    is_write_through = True


class TcpQueue(WriteThroughQueue):
    def __init__(self, process, export, shape, address, tls):
        super().__init__(process, export, shape)
        self.address, self.tls = address, tls

    def connect(self):
        link = socket.create_connection(self.address)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.link = Connection(link, self.export, self.tls())
        self.process.own(self.link.socket)


class VhostQueue(Queue):
    """After a lost connection, the gateway must find in the ring what was not answered."""

    def __init__(self, process, export, shape):
        super().__init__(process, export, shape)
        self.ring = Ring()

    def connect(self):
        self.link = self.process.dial(f"{self.process.id_suffix or self.export}.vblk")
        self.ring.connect(self.link)

    def exchange(self, waiting):
        while waiting:
            for r in waiting.values():
                if r.start == NEVER and self.ring.has_room():
                    r.fua = False  # virtio-blk has none.
                    self.ring.offer(r.id, r.kind, self.shape.place(r.offset), r.length, self.start(r))
            self.take_answer(waiting, self.ring.receive())

    def stop(self):
        self.persist(self.ring.stop)
