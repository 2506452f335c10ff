"""Hypervisors, and the processes on them that stand for guests.

A gateway knows a guest by the process that connected, and by that process's command line. So each guest has
a small process of its own, which opens connections and hands them over to the check.
"""

import socket
import subprocess
import sys
import threading
from contextlib import suppress

DIALER = """
import socket, sys
parent = socket.socket(fileno=0)
if sys.argv[-1].startswith("tcp:"):
    listener = socket.create_server(("127.0.0.1", int(sys.argv[-1].split(":")[2])))
try:
    while path := parent.recv(4096):
        with socket.socket(socket.AF_UNIX) as link:
            socket.send_fds(parent, [b"."], [] if link.connect_ex(path) else [link.fileno()])
except ConnectionError:
    pass
"""


class Ended(Exception):
    """The guest's process has ended, perhaps because its host has lost power."""


VOLUME_IDS = {}  # By name. A QEMU that is to be given a guest must say which volume it means.


class Host:
    """`cuts` rises just before its power goes, and `powered` is set again after."""

    def __init__(self, gateway, socket_dir):
        self.gateway, self.socket_dir = gateway, socket_dir
        self.cuts, self.powered, self.processes = 0, threading.Event(), set()
        self.powered.set()

    def await_power(self):
        while True:
            cuts = self.cuts
            if self.powered.wait() and cuts == self.cuts:
                return cuts

    def lose_power(self):
        self.powered.clear()
        self.cuts += 1

    def regain_power(self):
        for process in list(self.processes):
            process.end()
        self.powered.set()


class Process:
    """`program` is "qemu", "incoming" for a QEMU that awaits a migration, or "tool" for anything else.

    With "tcp:127.0.0.1:PORT" it is a QEMU that listens there for its migration.
    """

    def __init__(self, host, export, program):
        self.host, self.cuts = host, host.await_power()
        self.links, self.lock, self.has_ended = set(), threading.Lock(), False
        self.dialer, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        words = ["tool" if program == "tool" else "qemu-system-x86_64", "-S", "-c", DIALER]
        gives_id = program.startswith(("incoming", "tcp:")) and export in VOLUME_IDS
        self.id_suffix = f"~{VOLUME_IDS[export]}.0" if gives_id else ""
        words += [f"{host.socket_dir}/{export}.sock", f"{host.socket_dir}/{self.id_suffix or export}.vblk"]
        words += ["-incoming", "defer"] * (program == "incoming")
        words += ["-incoming", program] * program.startswith("tcp:")
        environment = {"PYTHONHOME": sys.base_prefix}
        with theirs:
            self.child = subprocess.Popen(words, executable=sys.executable, stdin=theirs, env=environment)
        host.processes.add(self)

    def is_running(self):
        return not self.has_ended and self.cuts == self.host.cuts

    def check(self):
        if not self.is_running():
            raise Ended

    def dial(self, name):
        """Connects to one of the gateway's sockets."""
        with self.lock:
            self.check()
            self.dialer.send(f"{self.host.socket_dir}/{name}".encode())
            _, files, _, _ = socket.recv_fds(self.dialer, 1, 1, socket.MSG_CMSG_CLOEXEC)
        if not files:
            raise ConnectionRefusedError
        return self.own(socket.socket(fileno=files[0]))

    def own(self, link):
        """The connection will end with this process."""
        with self.lock:
            self.links = {other for other in self.links if other.fileno() >= 0} | {link}
        if not self.is_running():
            link.close()
            raise Ended
        return link

    def end(self):
        self.has_ended = True
        self.host.processes.discard(self)
        self.child.kill()
        self.child.wait()
        for link in self.links:
            with suppress(OSError):
                socket.socket.shutdown(link, socket.SHUT_RDWR)  # Also beneath TLS.
