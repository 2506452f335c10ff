"""Stories in which an operator follows a guide, and at times makes a plausible mistake."""

import time
from signal import SIGHUP

from cluster import PATIENCE, wait_until
from faults import (
    any_server,
    copy_etcd,
    cut_rack_by_rack,
    erase_etcd,
    insist_on_rebuild,
    lose_and_rebuild_map,
    obey_until_served,
    replace_with_blank_drives,
    shuffled,
    start_all_but,
    story,
)


@story
def swap_drive(w):
    """docs/guides/replacing-a-drive.md. The mistake is to skip the drain, or to stop another server."""
    cluster, server = w.cluster, any_server(w)
    if w.chance():
        for drive in cluster.drives(server):
            cluster.must("drain", "--drive", f"{server}:{drive}", "--wait", "--timeout", f"{PATIENCE}s")
    cluster.must("maintenance", "start", "--server", server, "--for", "1h")
    if w.chance():
        w.cut(any_server(w))
        w.dwell(2)
    cluster.run("local", "stop", server)
    replace_with_blank_drives(w, server)
    cluster.start()
    cluster.insist("maintenance", "end", "--server", server)


@story
def upgrade(w):
    """docs/guides/upgrading.md. The mistake is not to wait for health between the racks."""
    cluster, hasty = w.cluster, w.chance()
    for rack in cluster.racks[:3]:
        cluster.must("wait", "control-plane", "--timeout", f"{PATIENCE}s")
        cluster.must("local", "stop", *cluster.named("etcd", rack), *cluster.named("manager", rack))
        cluster.start()
    for rack in cluster.racks:
        cluster.must("wait", "control-plane", "--timeout", f"{PATIENCE}s")
        cluster.must("maintenance", "start", "--rack", rack, "--for", "30m")
        cluster.must("local", "stop", *cluster.named("server", rack))
        cluster.start()
        cluster.must("maintenance", "end", "--rack", rack)
        if not hasty:
            cluster.must("wait", "healthy", "--timeout", f"{PATIENCE}s")
    cluster.signal(SIGHUP, "gateway1")


@story
def trust_survivor(w):
    """Two servers do not return from a cut. The mistake is that they were not dead after all."""
    w.cut("--servers")
    dead = [any_server(w, rack) for rack in shuffled(w, w.cluster.racks)[:2]]
    start_all_but(w, *dead)
    obey_until_served(w, "trust-survivor")
    for server in dead:
        if w.chance():
            replace_with_blank_drives(w, server)


@story
def hasty_operator(w):
    """Servers return one by one, and after each the operator tries commands that lose nothing."""
    lose_map = w.random.choice([lambda: None, lambda: erase_etcd(w), copy_etcd(w)])
    cut_rack_by_rack(w)
    if w.chance():
        w.cut_site()
    lose_map()
    servers = w.cluster.named("server")
    start_all_but(w, *servers)
    for server in shuffled(w, servers):
        w.cluster.start(server)
        w.dwell(3)
        commands = [
            w.cluster.spawn("map", "rebuild", "--yes"),
            w.cluster.spawn("trust-survivor", "--all", "--yes"),
        ]
        time.sleep(2)
        for command in commands:
            command.kill()
            w.cluster.note(f"{command.args}: {command.communicate()}")
    insist_on_rebuild(w)


def accept_loss(w, lost=None):
    """A server in each rack loses its drives. Errors are then fair for good, so this comes last."""
    w.cut("--servers")
    lost = lost or [any_server(w, rack) for rack in w.cluster.racks[:3]]
    for server in lost:
        if w.chance():  # Otherwise the operator is mistaken, and it returns afterwards.
            replace_with_blank_drives(w, server)
    start_all_but(w, *lost)
    time.sleep(5)
    w.record.loss_accepted = time.monotonic()
    w.cluster.run("map", "confirm")
    obey_until_served(w, "accept-loss")
    w.dwell(5)
    w.cut_site()
    lose_and_rebuild_map(w)  # Lost blocks must still read as errors.
    time.sleep(3)

    def is_healthy():
        """Drives that return with newer saved writes are left alone until the operator decides."""
        if "--discard-newer" in w.cluster.run("status").stdout:
            w.cluster.run("accept-loss", "--discard-newer", "--all", "--yes")
        return not w.cluster.run("wait", "healthy", "--timeout", "5s").returncode

    wait_until(is_healthy, "health after an accepted loss")
