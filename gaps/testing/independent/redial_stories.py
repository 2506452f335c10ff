"""Stories in which a client has no connection just when its disk is taken, changed or deleted."""

import os
import socket
import time
from contextlib import ExitStack, contextmanager, suppress

import snapshots
from cluster import GONE, QUICKLY, tls_context
from faults import by_hand, require, retain_dir, shuffled, story, story_alone
from guest import Machine
from nbd_client import Connection
from ownership_stories import boot, boot_after, finish, new_machine, run, try_everything
from queues import TcpQueue
from record import BLOCK
from workload import DENSE, cover, request, spread

TCP_REPAIR = 19  # A socket with this option is closed without a word to its peer.


def try_for_a_while(w, old):
    """For a guest that has lost its disk, and may be refused or may wait. It ends afterwards."""
    old.boot.barred = time.monotonic()
    w.spawn(old.submit, spread("read", DENSE.size) + spread("write", DENSE.size)).join(8)
    old.end()


def outdate(w, old):
    """Returns a snapshot that lacks some of the guest's saved writes."""
    snapshots.take(w, old, name := f"{old.volume}@blank")
    snapshots.read(w, name, DENSE)
    run(w, old, *cover("write", DENSE.size))
    return name


def roll_back_by_force(w, old, name):
    old.boot.deposed = time.monotonic()
    w.cluster.insist("volume", "detach", old.volume, "--force")
    w.cluster.insist("snapshot", "rollback", name)
    w.cluster.insist("volume", "attach", old.volume, "--gateway", old.host.gateway)


@story
def tcp_client_vanishes(w):
    """Its connection dies with no FIN or reset, as when a router forgets it. Its redial must get past that."""
    require(os.geteuid() == 0, "this needs root")
    machine = new_machine(w, w.host, frontend="tcp", program="tool")
    for _ in range(2):
        run(w, machine, spread("write", DENSE.size))
        time.sleep(1)  # Or a segment that is sent again would draw a reset.
        with machine.queue() as queue:
            queue.link.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
            queue.close()
        run(w, machine, spread("read", DENSE.size))
    finish(w, machine)


@story
def tcp_rollback(w):
    """A disk is rolled back by force under a TCP client, which then reconnects."""
    old = new_machine(w, w.host, frontend="tcp", program="tool")
    name = outdate(w, old)
    if restarts := w.chance():
        w.cluster.kill("gateway1")
        w.cluster.start()
    roll_back_by_force(w, old, name)
    if not restarts:  # Something else breaks its connection.
        with old.queue() as queue:
            queue.close()
    try_for_a_while(w, old)
    finish(w, boot(w, w.host, old.volume, ["snapshot", name]))


@story
def late_redial(w):
    """A program that is not QEMU sleeps through its gateway's restart, and through its volume's replacement."""
    cluster, host = w.cluster, w.random.choice(w.other_hosts)
    old = new_machine(w, host, program="tool")
    run(w, old, *cover("write", DENSE.size))
    cluster.kill(host.gateway)
    cluster.start()
    time.sleep(2)
    old.boot.deposed = time.monotonic()
    if cluster.run("volume", "delete", old.volume, *QUICKLY).returncode:
        cluster.insist("volume", "delete", old.volume, "--force", done=GONE)
    w.new_volume(old.volume, DENSE.size, host)
    try_for_a_while(w, old)
    finish(w, boot(w, host, old.volume, ["blank"]))


@story
def deposed_while_away(w, frontend="nbd", loses_memory=False):
    """A disk is taken by force while its gateway is down. Its guest must then get errors, and not wait."""
    cluster, (here, there) = w.cluster, shuffled(w, w.other_hosts)
    here = w.host if frontend == "tcp" else here
    old = new_machine(w, here, frontend=frontend)
    cluster.kill(here.gateway)
    if loses_memory:
        cluster.erase(retain_dir(w, here.gateway))
    old.boot.deposed = time.monotonic()
    cluster.insist("volume", "attach", old.volume, "--force", "--gateway", there.gateway)
    new = boot_after(w, old, there)
    run(w, new, spread("write", DENSE.size))
    old.boot.barred = time.monotonic()
    cluster.start()
    try_everything(w, old)
    old.end()
    finish(w, new)


@story_alone(light_load=True)
def deposed_over_tcp(w):
    """The same, for a TCP client."""
    deposed_while_away(w, frontend="tcp")


@story_alone(light_load=True)
def deposed_without_memory(w):
    """The same, on a host that loses its shared memory meanwhile."""
    deposed_while_away(w, loses_memory=True)


@story_alone(light_load=True)
def removed_note(w):
    """A disk is rolled back by force while its gateway is down, and somebody removes the note of its guest."""
    cluster, host = w.cluster, w.other_hosts[0]
    for when in ("before the kill", "after the kill", "after the rollback"):
        old = new_machine(w, host)
        name = outdate(w, old)

        def remove_notes(now):
            """A note is in some file's name, or in its contents."""
            for file in list(retain_dir(w, host.gateway).rglob("*")) if now == when else []:
                if file.suffix == ".resident" or (file.is_file() and b".resident" in file.read_bytes()):
                    cluster.erase(file)
                    w.reached["notes removed"] += 1

        remove_notes("before the kill")
        cluster.kill(host.gateway)
        remove_notes("after the kill")
        old.boot.deposed = time.monotonic()
        cluster.insist("volume", "detach", old.volume, "--force")
        cluster.insist("snapshot", "rollback", name)
        cluster.start()
        time.sleep(2)
        cluster.kill(host.gateway)
        remove_notes("after the rollback")
        cluster.start()
        cluster.insist("volume", "attach", old.volume, "--gateway", host.gateway)
        try_for_a_while(w, old)
        finish(w, boot(w, host, old.volume, ["snapshot", name]))


@story_alone(light_load=True)
def bare_name_over_tcp(w):
    """An administrator's TCP client gives bare names, which pass to another volume and snapshot. It reconnects."""
    cluster, tls = w.cluster, tls_context(w.cluster.folder / "credentials/admin-root.pem")

    def is_served(queue):
        w.spawn(queue.submit, reads := spread("read", DENSE.size)).join(5)
        return any(read.succeeded for read in reads)

    def make():
        w.new_volume("named", DENSE.size, w.host)
        cluster.insist("snapshot", "create", "named@s")
        cluster.insist("volume", "uri", "named@s")

    make()
    for restarts in (False, True):
        with Machine(w, w.host, "named", program="tool") as client:
            names = "named", "named@s"
            queues = [TcpQueue(client.process, name, DENSE, cluster.nbd_address, lambda: tls) for name in names]
            served = [queue for queue in queues if is_served(queue)]  # To refuse a bare name is fair.
            w.reached["bare names that were served"] += len(served)
            for queue in served:
                queue.close()
            cluster.insist("volume", "delete", "named", "--with-snapshots", "--force", done=GONE)
            if restarts:
                w.cut("gateway1")
                cluster.start()
            make()
        with Machine(w, w.host, "named", program="tool") as client:  # The gateway sees only the connection.
            for queue in served:
                queue.process = client.process
                if is_served(queue):
                    w.complain("ownership", f"a TCP client of {queue.export} went on with the next of that name")
    cluster.insist("volume", "delete", "named", "--with-snapshots", "--force", done=GONE)


@story_alone(light_load=True, unshare=True)
def bare_name_without_tls(w):
    """The same under `--nbd-plain`, with a gateway that is killed, or loses its memory, while the name changes hands."""
    cluster, host, address = w.cluster, w.other_hosts[0], ("127.0.0.1", 10810)
    options = "--config", cluster.layout[host.gateway]["config"], "--nbd-listen", "%s:%d" % address, "--nbd-plain"
    cluster.must("local", "stop", host.gateway)

    def make(volume):
        w.new_volume(volume, DENSE.size, host)
        cluster.insist("snapshot", "create", f"{volume}@s")
        cluster.insist("volume", "uri", f"{volume}@s", "--gateway", host.gateway)

    def is_served(name):
        with suppress(OSError), Connection(socket.create_connection(address, 5), name) as client:
            client.send(0, "read", 0, BLOCK)
            return not client.receive({0: BLOCK})[1]

    def harm_memory(trouble):
        for file in list(retain_dir(w, host.gateway).rglob("*.*")) if trouble == "zeros" else []:
            file.write_bytes(bytes(file.stat().st_size))
        if trouble == "reboot":
            cluster.erase(retain_dir(w, host.gateway))

    for trouble in ("none", "kill", *shuffled(w, ["zeros", "reboot"])):
        with ExitStack() as gateway:
            gateway.enter_context(by_hand(w, "gateway", *options))
            time.sleep(4)
            make(volume := w.new_name("v"))
            served = [name for name in (volume, f"{volume}@s") if is_served(name)]
            w.reached["bare names that were served"] += len(served)
            if trouble != "none":
                gateway.close()
            cluster.insist("volume", "detach", f"{volume}@s", "--force")
            cluster.insist("volume", "delete", volume, "--with-snapshots", "--force", done=GONE)
            if trouble != "none":
                harm_memory(trouble)
                gateway.enter_context(by_hand(w, "gateway", *options))
                time.sleep(4)
            make(volume)
            if again := [name for name in served if is_served(name)]:
                w.complain("ownership", f"a TCP client of {again} went on with the next of that name ({trouble})")
            cluster.insist("volume", "delete", volume, "--with-snapshots", "--force", done=GONE)


@contextmanager
def in_a_container(w, host):
    through = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    with by_hand(w, "gateway", "--config", w.cluster.layout[host.gateway]["config"], "--poll", "0s", through=through):
        yield


@story_alone(light_load=True, unshare=True)
def contained_gateway(w):
    """A gateway that cannot see its clients restarts under an idle guest. A tool comes and goes. Then a rollback."""
    host = w.other_hosts[0]
    w.cluster.must("local", "stop", host.gateway)
    with in_a_container(w, host):
        old = new_machine(w, host)
        name = outdate(w, old)
    time.sleep(1)
    with in_a_container(w, host):
        with Machine(w, host, old.volume, program="tool") as tool, tool.queue() as queue:
            w.do("a tool's read", queue.submit, [request("read", 0, DENSE.size)])
        time.sleep(1)
        roll_back_by_force(w, old, name)
        try_for_a_while(w, old)
    w.cluster.insist("volume", "attach", old.volume, "--force", "--gateway", "gateway1")
    finish(w, boot(w, w.host, old.volume, ["snapshot", name]))
