"""Stories in which an operator or a platform makes ordinary mistakes with attachments."""

import re
import time

from cluster import QUICKLY, wait_until
from faults import frozen, shuffled, story, story_alone
from guest import Machine
from host import Host
from hosting_stories import refused, upheaval
from nbd_client import Connection
from ownership_stories import (
    arrive,
    attachment_at,
    boot_after,
    either_frontend,
    expect_refusal,
    finish,
    is_let_in,
    leave,
    new_machine,
    passing_fault,
    pause,
    run,
    try_everything,
)
from queues import NbdQueue
from workload import DENSE, spread
from world import World


def states(w, volume):
    return [it["state"] for it in w.cluster.json("volume", "show", volume)["attachments"]]


@story
def cancelled_declaration(w):
    """A migration with `--from` is cancelled. A tool on that host must not then pass for its destination."""
    here, there = shuffled(w, w.other_hosts)
    guest = new_machine(w, here, frontend=either_frontend(w))
    guest.load()
    with arrive(w, guest, there, "--from", attachment_at(w, guest)) as destination:
        run(w, destination, spread("read", DENSE.size))
    wait_until(lambda: states(w, guest.volume) == ["active", "offered"], "the destination to withdraw")
    with Machine(w, there, guest.volume, program="tool") as tool:
        if is_let_in(w, tool):
            w.complain("ownership", f"a tool was let in to {guest.volume} beside its guest")
    finish(w, guest)


@story
def repeated_commands(w):
    """A guest migrates to and fro while something fails. Each declaration and each release is given twice."""
    source = new_machine(w, w.other_hosts[0], frontend=either_frontend(w))
    for host in [w.other_hosts[1], w.other_hosts[0], w.other_hosts[1]]:
        source.load()
        left = attachment_at(w, source)
        w.cluster.insist("volume", "uri", source.volume, "--gateway", host.gateway, "--from", left)
        destination = arrive(w, source, host, "--from", left)
        run(w, destination, spread("read", DENSE.size))
        fault = passing_fault(w, source.host, host)
        leave(w, source)
        for _ in range(2):
            w.cluster.insist("volume", "release", left)
        run(w, destination, spread("read", DENSE.size), spread("write", DENSE.size))
        fault.join()
        if not source.rings:
            expect_refusal(w, source)
        source.end()
        source = destination
    finish(w, source)


class NamedMachine(Machine):
    """A platform's guest. It has a named attachment, and uses the URI of that."""

    def __init__(self, w: World, host: Host, volume: str, program: str) -> None:
        attached = w.cluster.json("volume", "attach", volume, "--gateway", host.gateway, "--holder", "vm")
        (self.attachment,) = [it for it in attached["attachments"] if it["gateway"] == host.gateway and it["uri"]]
        self.name, self.socket = re.search(r"///(.*)\?.*/(.*)\.sock", self.attachment["uri"]).groups()
        super().__init__(w, host, self.socket, program=program)
        self.volume = volume

    def _new_queue(self) -> NbdQueue:
        def connect() -> None:
            queue.link = Connection(self.process.dial(f"{self.socket}.sock"), self.name)

        queue = NbdQueue(self.process, self.name, self.shape)
        queue.connect = connect
        return queue


@story_alone(light_load=True)
def named_attachments(w: World) -> None:
    """A platform migrates its guest while things fail. Switched off, the guest keeps its disk until it is released."""
    cluster, (here, there) = w.cluster, w.other_hosts
    cluster.must("volume", "create", "v", "--size", DENSE.size)
    source = NamedMachine(w, here, "v", "qemu")
    w.do("a named guest to boot", source.start, ["blank"])
    for host in (there, here, there):
        source.load()
        destination = NamedMachine(w, host, "v", "incoming").take_over_from(source)
        run(w, destination, spread("read", DENSE.size))
        fault = passing_fault(w, here, there)
        leave(w, source)
        if w.chance():
            run(w, destination, spread("write", DENSE.size))
            expect_refusal(w, source)
        source.end()
        cluster.insist("volume", "release", source.attachment["id"])
        run(w, destination, spread("read", DENSE.size), spread("write", DENSE.size))
        fault.join()
        source = destination
    upheaval(w)
    refused(w, "ownership", "volume", "detach", "v", *QUICKLY)
    refused(w, "ownership", "volume", "attach", "v", "--gateway", here.gateway, "--holder", "other", *QUICKLY)
    cluster.must("volume", "release", source.attachment["id"])
    cluster.must("volume", "attach", "v", "--gateway", here.gateway)
    finish(w, boot_after(w, source, here))


@story_alone(light_load=True)
def repeated_named_attach(w: World) -> None:
    """The platform asks again and again while its guest runs, and things fail."""
    cluster, here = w.cluster, w.other_hosts[0]
    cluster.must("volume", "create", "v", "--size", DENSE.size)
    guest = NamedMachine(w, here, "v", "qemu")
    w.do("a named guest to boot", guest.start, ["blank"])
    guest.load()
    for _ in range(4):
        fault = passing_fault(w, here)
        again = cluster.json("volume", "attach", "v", "--gateway", here.gateway, "--holder", "vm")["attachments"]
        if [(it["id"], it["uri"]) for it in again] != [(guest.attachment["id"], guest.attachment["uri"])]:
            w.complain("ownership", f"a repeat has turned {guest.attachment} into {again}")
        run(w, guest, spread("write", DENSE.size), spread("read", DENSE.size))
        fault.join()
    guest.end()
    cluster.must("volume", "release", guest.attachment["id"])
    cluster.must("volume", "delete", "--purge", "v")


@story_alone(light_load=True)
def evacuation(w: World) -> None:
    """docs/guides/losing-a-hypervisor.md, but the host was only frozen, and its guests run on."""
    cluster, (here, there) = w.cluster, shuffled(w, w.other_hosts)
    guests = [new_machine(w, here, frontend=either_frontend(w)) for _ in range(3)]
    for old in guests:
        old.load()
    refused(w, "ownership", "gateway", "evacuate", here.gateway)
    w.dwell(2)
    with frozen(w, here.gateway):
        for old in guests:
            old.boot.deposed = time.monotonic()
        cluster.insist("gateway", "evacuate", here.gateway)
        w.cut("--servers")
        cluster.start(*cluster.named("server"))
        successors = []
        for old in guests:
            cluster.insist("volume", "attach", old.volume, "--gateway", there.gateway)
            successors.append(new := boot_after(w, old, there))
            run(w, new, spread("write", DENSE.size))
            old.boot.barred = time.monotonic()
            new.load()
    for old, new in zip(guests, successors):
        pause(w, old)  # Which frees its connections. A host keeps no socket for a guest that has some.
        try_everything(w, old)
        old.end()
        finish(w, new)
