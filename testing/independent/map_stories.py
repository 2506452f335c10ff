"""Stories in which etcd is lost or comes back old, and the map is rebuilt."""

import time

from faults import (
    any_server,
    copy_etcd,
    cut_rack_by_rack,
    erase_etcd,
    insist_on_rebuild,
    replace_with_blank_drives,
    restart_gateway,
    shuffled,
    start_all_but,
    story,
    take_image,
)


def rebuild_map(w, failed):
    """docs/guides/backup.md, at times with a rack dark, an interruption, or a needless command.

    If a server had `failed` before, the dark rack is its own. Any other could hold both a copy and
    the witness of a group, which then rightly waits.
    """
    cluster, how = w.cluster, w.random.choice(["running", "servers", "staggered", "gateway", "site"])
    if how == "servers":
        w.cut("--servers")
    elif how == "staggered":
        cut_rack_by_rack(w)
    elif how == "gateway":
        cluster.kill("gateway1")
    elif how == "site":
        w.cut_site()
    rack = cluster.layout[failed or any_server(w)]["rack"]
    dark = cluster.named("server", rack) if how == "servers" and w.chance() else []
    start_all_but(w, *dark)
    w.dwell(4)
    if w.chance(0.4):
        interrupted = cluster.spawn("map", "rebuild", "--yes")
        w.dwell(1)
        interrupted.kill()
        cluster.kill(*cluster.named("manager"))
        start_all_but(w, *dark)
    insist_on_rebuild(w)
    if w.chance(0.3):
        cluster.run("map", "rebuild", "--yes")
    w.expect_service(f"after the map's rebuild, without {dark}")


@story
def etcd_lost(w):
    """All three members lose their data, perhaps just after a failover."""
    if failed := w.chance() and any_server(w):
        w.cut(failed)
        w.dwell(0.5)
    erase_etcd(w)
    rebuild_map(w, failed)


@story
def etcd_old(w):
    """The operator restores etcd from a copy, from before a failover and some tenants' commands."""
    restore = copy_etcd(w)
    if failed := w.chance() and any_server(w):
        w.cut(failed)
    w.dwell(5)
    restore()
    if w.chance(0.3) and not w.cluster.run("map", "rebuild", "--yes").returncode:
        w.complain("commands", "map rebuild succeeded while etcd was old and not even running")
    rebuild_map(w, failed)


@story
def etcd_and_drive(w):
    """The map is lost in a staggered cut, and a drive is dead, blank or an old image as well."""
    server = any_server(w)
    lose_map, restore_drive = copy_etcd(w), take_image(w, server)
    w.dwell(4)
    cut_rack_by_rack(w)
    if w.chance():
        w.cut_site()
    lose_map() if w.chance() else erase_etcd(w)
    fate = w.random.choice(["dead", "blank", "old"])
    if fate == "old":
        restore_drive()
    elif fate == "blank":
        replace_with_blank_drives(w, server)
    start_all_but(w, *[server] * (fate == "dead"))
    insist_on_rebuild(w, *["--accept-missing"] * (fate != "old"))
    w.expect_service(f"after the map's rebuild, with {server} {fate}")


@story
def other_half(w):
    """Half of the servers miss some writes. After a cut, they alone return, with an etcd that is old or empty."""
    cluster, lose_map = w.cluster, copy_etcd(w)
    by_rack = [server for rack in shuffled(w, cluster.racks) for server in cluster.named("server", rack)]
    stale, fresh = by_rack[: len(by_rack) // 2], by_rack[len(by_rack) // 2 :]
    w.cut(*stale)
    w.expect_service(f"without {stale}")
    time.sleep(2)
    w.cut_site()
    lose_map() if w.chance(0.7) else erase_etcd(w)
    start_all_but(w, *fresh)
    time.sleep(8)
    cluster.run("status")
    cluster.run("map", "rebuild", "--yes")
    time.sleep(2)
    cluster.start()
    insist_on_rebuild(w)


@story
def jumble(w):
    """Servers, racks, the gateway and the map fail and return in any order. No drive loses data."""
    cluster, restore_etcd, drained = w.cluster, copy_etcd(w), any_server(w)
    steps = [
        *[lambda: w.cut(any_server(w))] * 5,
        *[lambda: cluster.start(any_server(w))] * 5,
        *[lambda: start_all_but(w, *cluster.named("server"))] * 3,
        lambda: w.cut("--rack", w.random.choice(cluster.racks)),
        lambda: cluster.kill(any_server(w)),
        lambda: restart_gateway(w),
        lambda: cluster.start(),
        lambda: w.spawn(lambda: cluster.run("drain", "--server", drained)),
    ]
    for _ in range(16):
        w.random.choice(steps)()
        w.dwell(3)
    if w.chance():
        restore_etcd() if w.chance() else erase_etcd(w)
        cluster.start()
        insist_on_rebuild(w)
    cluster.start()
    cluster.insist("drain", "--server", drained, "--cancel")
