"""Stories about a gateway's reloads, which keep NBD connections that have no TLS."""

import os
import random
import re
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from signal import SIGHUP

from cluster import PATIENCE, QUICKLY, wait_until
from faults import any_server, by_hand, frozen, require, shuffled, slowed, story_alone
from guest import Machine
from hosting_stories import expect
from nbd_client import Connection
from ownership_stories import attachment_at, boot, boot_after, finish, new_machine, run
from queues import NbdQueue, Queue, TcpQueue
from record import BLOCK, SECTOR
from redial_stories import outdate
from workload import DENSE, MIB, request, spread
from world import World

OWED_SECONDS = 2  # A client that is owed an answer for longer loses its connection.


class Trickle:
    """A socket that sends and takes a little at a time, so that reloads fall within requests and answers."""

    def __init__(self, link: socket.socket) -> None:
        self.link, self.close = link, link.close

    def sendall(self, data: bytes) -> None:
        while data:
            cut = random.choice([1, 7, 27, 28, 29, SECTOR, BLOCK, 16 * BLOCK])
            self.link.sendall(data[:cut])
            data = data[cut:]
            time.sleep(random.uniform(0, 0.004))

    def recv(self, length: int) -> bytes:
        time.sleep(random.uniform(0, 0.002))
        return self.link.recv(length)


@contextmanager
def kept_busy(w: World, machine: Machine, queue: Queue, trickles: bool) -> Iterator[list[Connection]]:
    """Gives the connections that the queue has needed so far. It sends overlapping requests with no pause."""
    over, links, connect = threading.Event(), [], queue.connect

    def connect_and_count() -> None:
        connect()
        links.append(queue.link)
        if trickles:
            queue.link.socket = Trickle(queue.link.socket)

    def work() -> None:
        while not over.wait(0.01):
            kinds = random.choices(["write", "read", "flush"], [5, 3, 1], k=4 if trickles else 24)
            # Reads come last, since this client takes no answer until it has sent the whole batch.
            batch = [
                request(kind, MIB + random.randint(-40, 8) * BLOCK, random.choice([1, 1, 3, 40]) * BLOCK)
                if kind != "flush"
                else request(kind)
                for kind in sorted(kinds, key="read".__eq__)
            ]
            machine.submit(batch, queue)

    queue.connect = connect_and_count
    thread = w.spawn(work)
    wait_until(lambda: links, "a first connection")
    try:
        yield links
    finally:
        over.set()
    w.wait_for(thread, "a busy connection's last answers")


def reload(w: World, machine: Machine, pid: int | None = None) -> float:
    """Returns how long the old program took to go. A connection that is still in its handshake ends with it."""
    pid = pid or w.cluster.pids()[machine.host.gateway]
    with machine.process.dial(f"{machine.volume}.sock") as witness:
        witness.settimeout(PATIENCE)
        witness.recv(18, socket.MSG_WAITALL)
        began = time.monotonic()
        os.kill(pid, SIGHUP)
        with suppress(ConnectionResetError):
            witness.recv(1)
    w.cluster.note(f"{machine.host.gateway} has reloaded, from {began:.3f}")
    w.reached["reloads"] += 1
    return time.monotonic() - began


def await_progress(machine: Machine, count: int = 60) -> None:
    known = len(machine.boot.requests)
    wait_until(lambda: sum(r.succeeded for r in machine.boot.requests[known:]) > count, "answers after a reload")


def expect_kept(w: World, machine: Machine, links: list[list[Connection]], pid: int | None = None) -> None:
    for _ in range(12):
        before = sum(map(len, links))
        took = reload(w, machine, pid)
        await_progress(machine)
        w.dwell(0.5)
        if took < OWED_SECONDS:
            w.reached["quick reloads"] += 1
            expect(w, sum(map(len, links)) == before, "reloads", f"a reload of {took:.2f} s ended a connection")
        else:
            time.sleep(3)
    require(w.reached["quick reloads"], "every reload was slow")


def new_queue(machine: Machine) -> NbdQueue:
    return NbdQueue(machine.process, machine.volume, DENSE)


def change_lanes(w: World, gateway: str) -> None:
    file = Path(w.cluster.layout[gateway]["config"])
    new = file.with_suffix(".new")
    new.write_text(re.sub(r"(?m)^lanes = .*", f"lanes = {w.random.randint(1, 4)}", file.read_text()))
    new.replace(file)


@story_alone()
def reloads_keep_connections(w: World) -> None:
    """One connection is deep and another trickles, beside all the usual load. Neither may have to redial."""
    machine = new_machine(w, w.host, program=w.random.choice(["qemu", "tool"]))
    with (
        kept_busy(w, machine, new_queue(machine), trickles=False) as deep,
        kept_busy(w, machine, new_queue(machine), trickles=True) as slow,
    ):
        expect_kept(w, machine, [deep, slow])
        change_lanes(w, "gateway1")
        expect_kept(w, machine, [deep, slow])
    finish(w, machine)


@story_alone(light_load=True, unshare=True)
def reloads_keep_a_plain_tcp_connection(w: World) -> None:
    """As the kernel's client needs. What it was answered is then saved, although it sent no flush."""
    cluster, host, address = w.cluster, w.other_hosts[0], ("127.0.0.1", 10810)
    options = "--config", cluster.layout[host.gateway]["config"], "--nbd-listen", "127.0.0.1:10810", "--nbd-plain"
    cluster.must("local", "stop", host.gateway)
    with by_hand(w, "gateway", *options) as gateway:
        machine = new_machine(w, host, program="tool")
        machine.spare.pop().close()
        queue = TcpQueue(machine.process, w.full_names[machine.volume], DENSE, address, lambda: None)
        with kept_busy(w, machine, queue, trickles=False) as links:
            expect_kept(w, machine, [links], gateway.pid)
    w.cut_site()
    cluster.start()
    cluster.insist("volume", "release", attachment_at(w, machine))
    cluster.insist("volume", "uri", machine.volume, "--gateway", host.gateway)
    finish(w, boot_after(w, machine, host))


@story_alone()
def faults_amid_reloads(w: World) -> None:
    """Each fault comes just before or after the signal. Connections may end, but no answer may be wrong."""
    cluster, managers = w.cluster, w.cluster.named("manager")

    def hang_up() -> None:
        cluster.signal(SIGHUP, "gateway1")

    def amid(fault: AbstractContextManager) -> None:
        with fault:
            w.dwell(0.3)
            hang_up()
            time.sleep(w.random.choice([0.2, 1, 3]))

    def around(fault: Callable[[], object]) -> None:
        pid = cluster.pids()["gateway1"]
        striking = w.spawn(fault)
        w.dwell(0.15)
        with suppress(ProcessLookupError):
            os.kill(pid, SIGHUP)
        striking.join()

    def hail() -> None:
        pid = cluster.pids()["gateway1"]
        for _ in range(15):
            os.kill(pid, SIGHUP)
            w.dwell(0.2)

    faults = {
        "many signals": hail,
        "other lanes": lambda: (change_lanes(w, "gateway1"), hang_up()),
        "a kill": lambda: around(lambda: (w.dwell(0.2), cluster.kill("gateway1"))),
        "a cut of a server": lambda: around(lambda: w.cut(any_server(w))),
        "a cut of all servers": lambda: around(lambda: w.cut("--servers")),
        "frozen servers": lambda: amid(frozen(w, *cluster.named("server"))),
        "slow drives": lambda: amid(slowed(w, cluster.named("server"), 100_000)),
        "frozen managers": lambda: amid(frozen(w, *managers)),
        "killed managers": lambda: (cluster.kill(*managers), hail(), w.cut("--servers")),
    }
    machine = new_machine(w, w.host)
    with (
        kept_busy(w, machine, new_queue(machine), trickles=False),
        kept_busy(w, machine, new_queue(machine), trickles=True),
    ):
        for name in shuffled(w, 2 * list(faults)):
            cluster.note(f"a reload, with {name}")
            faults[name]()
            cluster.start()
            await_progress(machine)
            w.reached[name] += 1
    hang_up()
    w.dwell(0.3)
    w.cut_site()
    cluster.start()
    finish(w, boot_after(w, machine, w.host))


@story_alone(light_load=True)
def taken_in_a_reload(w: World) -> None:
    """A kept connection has requests waiting for the new program, and the disk is taken from it meanwhile."""
    cluster, (here, there) = w.cluster, w.other_hosts
    for ending in shuffled(w, 2 * ["taken", "taken and returned", "rolled back"]):
        old = new_machine(w, here, program=w.random.choice(["qemu", "tool"]))
        name = outdate(w, old)
        old.load()
        with frozen(w, *cluster.named("manager")):
            reload(w, old)
            w.dwell(1)
            cluster.kill(*cluster.named("manager"))
        with frozen(w, here.gateway):
            starting = w.spawn(cluster.start, *cluster.named("manager"))
            old.boot.deposed = time.monotonic()
            if ending == "rolled back":
                cluster.insist("volume", "detach", old.volume, "--force")
                cluster.insist("snapshot", "rollback", name)
            cluster.insist("volume", "attach", old.volume, "--force", "--gateway", there.gateway)
            origin = ["snapshot", name] if ending == "rolled back" else ["crash", old.boot_index]
            new = boot(w, there, old.volume, origin)
            run(w, new, spread("write", DENSE.size), [request("flush")])
            old.boot.barred = time.monotonic()
            if ending != "taken":
                new.end()
                cluster.insist("volume", "detach", old.volume)
                cluster.run("volume", "attach", old.volume, "--gateway", here.gateway, "--timeout", "2s")
        starting.join()
        time.sleep(3)
        if ending != "taken":
            cluster.insist("volume", "uri", old.volume, "--gateway", here.gateway, *QUICKLY)
            new = boot_after(w, new, here)
        old.end()
        finish(w, new)


@story_alone(light_load=True)
def second_client_after_reloads(w: World) -> None:
    """An idle client with TLS does not redial. No second one may pass for it, however often the gateway reloads."""
    cluster, first = w.cluster, new_machine(w, w.host, frontend="tcp")
    for _ in range(3):
        run(w, first, spread("write", DENSE.size))
        for _ in range(3):
            reload(w, first)
            w.expect_service("after a reload")
            link = socket.create_connection(cluster.nbd_address, PATIENCE)
            with suppress(OSError), Connection(link, w.full_names[first.volume], cluster.nbd_tls(first.volume)):
                w.complain("ownership", f"a second client of {first.volume} was let in after a reload")
        run(w, first, spread("read", DENSE.size))
    finish(w, first)
