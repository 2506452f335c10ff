"""Stories in which a client has no connection just when its disk is taken, changed or deleted."""

import time
from contextlib import contextmanager

import snapshots
from cluster import GONE, QUICKLY
from faults import by_hand, shuffled, story, story_alone
from guest import Machine
from ownership_stories import boot, boot_after, finish, new_machine, run, try_everything
from workload import DENSE, cover, request, spread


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
def deposed_while_away(w):
    """A disk is taken by force while its gateway is down. Its guest must then get errors, and not wait."""
    cluster, (here, there) = w.cluster, shuffled(w, w.other_hosts)
    old = new_machine(w, here)
    cluster.kill(here.gateway)
    old.boot.deposed = time.monotonic()
    cluster.insist("volume", "attach", old.volume, "--force", "--gateway", there.gateway)
    new = boot_after(w, old, there)
    run(w, new, spread("write", DENSE.size))
    old.boot.barred = time.monotonic()
    cluster.start()
    try_everything(w, old)
    old.end()
    finish(w, new)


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
