"""Stories in which some drive has the last good copy of a saved block.

Their blocks are cold: written once, and then left alone. A guest that keeps rewriting its blocks would hide a loss.
"""

import os
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import snapshots
from cluster import GONE, PATIENCE, wait_until
from faults import (
    adopt,
    any_server,
    by_hand,
    comes_true,
    confirm_if_asked,
    copies_on,
    cut_rack_by_rack,
    damage,
    destroy,
    destroy_two_racks,
    erase_etcd,
    extra_volume,
    fill,
    find_blocks,
    frozen,
    holders,
    insist_on_rebuild,
    lose_and_rebuild_map,
    obey_until_served,
    replace_with_blank_drives,
    require,
    restart_gateway,
    says,
    set_faults,
    shuffled,
    slowed,
    start_all_but,
    story,
    story_alone,
    take_image,
)
from guest import Machine
from ownership_stories import new_machine, run
from record import BLOCK, SECTOR, contents
from workload import DENSE, MIB, Shape, cover, request, spread


@contextmanager
def cold_volume(w, size):
    """Yields its guest, the write of each mebibyte, and the three servers that hold the first, in any order."""
    with extra_volume(w, w.new_name("cold"), size) as guest:
        writes = fill(w, guest)
        copies = shuffled(w, list(holders(w, writes[0])))
        require(len(copies) == 3, f"the first block is on {copies}")
        yield guest, writes, copies


@story_alone(light_load=True, servers=1, sync_method="barrier", set=["server.heartbeat=1s"])
def interrupted_catch_up(w):
    """A copy falls behind as it catches up, and meets blocks that are being rewritten. Then the site is cut."""
    cluster, size = w.cluster, 240 * MIB
    late, *others = shuffled(w, cluster.named("server"))

    def caught_up():
        counters = next(drive["counters"] for drive in cluster.status()["drives"] if drive["server"] == late)
        return counters["caught_up_blocks"] if counters else 0

    with extra_volume(w, "sparse", size), extra_volume(w, "bulk", 24 * MIB) as bulk:
        w.complete("sparse", spread("write", size), [request("flush")])
        w.cut(late)
        w.complete("sparse", spread("write", size), [request("flush")])
        with slowed(w, others, 400_000):
            w.spawn(cluster.start)
            blocks = w.random.choice([1, 100])  # At its first batch, or well into the backlog.
            wait_until(lambda: caught_up() >= blocks, f"{late} to catch up on {blocks} blocks")
            require(caught_up() < 200, "it caught up too soon")
        with frozen(w, late):
            fill(w, bulk)
            set_faults(w, others, barrier_delay_micros=10_000_000)
            time.sleep(0.1)
            w.send("sparse", spread("write", size))
            time.sleep(0.5)
        time.sleep(1)
        w.cut_site()
        set_faults(w, others)
        cluster.start()
        cluster.wait_healthy()
        # Only a primary's blocks are read, so let the late copy lead.
        w.cut(others[0])
        w.expect_service(f"without {others[0]}")
        w.do("sparse to be read", w.guests["sparse"].read_back)
        cluster.start()
        cluster.wait_healthy()
        comes_true(lambda: all(drive["leading"] for drive in cluster.status()["drives"]), 40)


@contextmanager
def old_copies_catching_up(w, with_snapshot=False):
    """Groups have one whole copy, and their two old ones are back. Yields the volume, survivor and old ones."""
    w.cluster.must("balancer", "pause")
    with cold_volume(w, 192 * MIB) as (guest, _, (survivor, *old)):
        if with_snapshot:
            snapshots.take(w, guest.machine, f"{guest.volume}@before")
        restore = take_image(w, survivor)
        with extra_volume(w, "bulk", 48 * MIB) as bulk:
            # Copies take long to fill, as they do at real size, if drives are slow and guests use them.
            set_faults(w, w.cluster.named("server"), delay_micros=200_000)
            bulk.machine.load(queues=24)
            w.cut(*old)
            *writes, _ = cover("write", 48 * MIB)
            fills = [w.send("bulk", write, [request("flush")]) for write in writes]
            wait_until(lambda: not any(thread.is_alive() for thread in fills), f"writes without {old}")
            w.spawn(w.cluster.start)
            wait_until(lambda: all(d["condition"] == "up" for d in w.cluster.status()["drives"]), f"{old} to start")
            time.sleep(1)
            w.reached["catch-ups beside one whole copy"] += says(w, "one whole copy")
            yield guest, survivor, old, restore


SLOW_REBUILDS = dict(light_load=True, drive_size="480M", set=["manager.urgent-grace=1s"])


def cut_site_with_writes_on(w, guest, servers):
    """The guest's last writes, which it has not flushed, reach only these servers' drives."""
    everyone = w.cluster.named("server")
    set_faults(w, [server for server in everyone if server not in servers], delay_micros=5_000_000)
    time.sleep(0.1)
    w.send(guest.volume, spread("write", 96 * MIB))
    time.sleep(0.9)
    w.cut_site()
    set_faults(w, everyone)


@story_alone(**SLOW_REBUILDS)
def late_survivor(w):
    """The old copies take a write that the witnesses miss. After a cut, the survivor starts last."""
    with old_copies_catching_up(w, with_snapshot=w.chance()) as (guest, survivor, old, _):
        cut_site_with_writes_on(w, guest, old + [survivor] * w.chance())
        w.spawn(start_all_but, w, survivor)
        time.sleep(10)
        if w.chance():
            w.cut("--servers")
            w.spawn(start_all_but, w, survivor)
            time.sleep(6)
        w.cluster.start()


@story_alone(**SLOW_REBUILDS, rebuild_grace="40s")
def very_late_survivor(w):
    """The same, but the survivor stays off until its copies have been rebuilt."""
    with old_copies_catching_up(w) as (guest, survivor, old, _):
        cut_site_with_writes_on(w, guest, old)
        w.spawn(start_all_but, w, survivor)
        time.sleep(40)
        comes_true(lambda: not w.cluster.run("wait", "healthy", "--timeout", "5s").returncode, 30)
        w.cluster.start()


@story_alone(**SLOW_REBUILDS)
def survivor_goes_back(w):
    """The survivor returns from a cut as an old image. The other drives hold every saved write."""
    with old_copies_catching_up(w) as (*_, restore):
        w.cut("--servers")
        set_faults(w, w.cluster.named("server"))
        restore()
        w.cluster.start()
        w.expect_service("beside an old image of the survivor")


@story
def two_dead_drives(w):
    """One copy is out, and a witness stands in for it. Then the drives of both counted copies die."""
    with cold_volume(w, 24 * MIB) as (guest, _, (out, *dead)):
        is_staggered = w.chance()
        w.cut("--rack", w.cluster.layout[out]["rack"]) if is_staggered else w.cut(out)
        fill(w, guest, 12 * MIB)
        time.sleep(3)
        require(not says(w, "no witness"), "some group has no witness")
        w.cut("--servers") if is_staggered else w.cut(*dead)
        for server in dead:
            replace_with_blank_drives(w, server)
        w.cluster.start()
        obey_until_served(w, "trust-survivor")


@story_alone(light_load=True, set=["manager.probation=10m"], ends_stalled=True)
def two_dead_drives_and_a_limp(w):
    """A drive that limped is on probation, and is sent every write. Then the two counted copies die."""
    with cold_volume(w, 24 * MIB) as (guest, _, (limping, *dead)):
        with slowed(w, [limping], 20_000), extra_volume(w, "busy", 24 * MIB, queues=8):
            require(comes_true(lambda: w.cluster.status()["limps"], 60), "no probation")
        time.sleep(6)
        fill(w, guest, 12 * MIB)
        time.sleep(2)
        w.cut(*dead)
        for server in dead:
            replace_with_blank_drives(w, server)
        w.cluster.start()
        obey_until_served(w, "trust-survivor")


@story_alone(light_load=True, rebuild_grace="5s")
def rebuilt_from_damage(w):
    """A group is rebuilt from a copy with a bad block. Then the two copies that have that block return."""
    with cold_volume(w, 8 * MIB) as (_, writes, (damaged, *away)):
        time.sleep(2)
        damage(w, holders(w, writes[0])[damaged])
        w.cut(*away)
        time.sleep(20)
        w.cluster.run("wait", "healthy", "--timeout", "30s")
        w.cluster.start()
        w.cluster.wait_healthy()
        time.sleep(5)
        w.cluster.run("scrub", "--wait")


@story_alone(light_load=True)
def paused_witness(w):
    """A witness is replaced for pausing. Then a block that it took goes bad on both counted copies."""
    w.cluster.must("balancer", "pause")
    with cold_volume(w, 24 * MIB) as (guest, _, (out, *counted)):
        w.cut(out)
        time.sleep(2)
        places = holders(w, fill(w, guest)[0])
        witnesses = [server for server in places if server not in counted]
        require(len(witnesses) == 1 and len(places) == 3, f"the block is on {list(places)}")
        with frozen(w, *witnesses):
            time.sleep(1)
        time.sleep(10)
        damage(w, places[counted[0]] + places[counted[1]])
        w.cluster.start()
        w.cluster.wait_healthy()


@story_alone(racks=4)
def witness_in_maintenance(w):
    """With one rack dark, a server is serviced. Then the power goes, and one other server does not return."""
    cluster = w.cluster
    for _ in range(3):
        dark, *lit = shuffled(w, cluster.racks)
        serviced, dead = (any_server(w, rack) for rack in lit[:2])
        w.cut(*cluster.named("server", dark))
        w.expect_service(f"without {dark}")
        time.sleep(2)
        command = w.spawn(cluster.run, "maintenance", "start", "--server", serviced, "--timeout", "5s")
        time.sleep(6)
        w.cut("--servers")
        start_all_but(w, dead)
        w.expect_service(f"after a cut, without {dead}")
        cluster.start()
        command.join()
        cluster.insist("maintenance", "end", "--server", serviced, done=["not in maintenance"])
        cluster.wait_healthy()


@story
def damaged_copies(w):
    """One block is bad on all copies but one, and is repaired. Another is bad on all, and fails until it is rewritten."""
    with extra_volume(w, w.new_name("cold"), 4 * MIB) as guest:
        fill(w, guest)  # An older version, which must not show through.
        first, second, *_ = fill(w, guest)
        time.sleep(2)
        w.cut("--servers")
        twice, always = (list(holders(w, write).values()) for write in (first, second))
        require(len(twice) >= 3, f"the block is on {len(twice)} drives")
        with w.during(w.record.ruined, guest.volume, second.offset // BLOCK):
            damage(w, [place for places in shuffled(w, twice)[:2] + always for place in places])
            w.cluster.start()
            w.do("a damaged volume to be read", guest.read_back)
            w.cluster.wait_healthy()
            if not w.cluster.run("scrub", "--wait").returncode:
                w.complain("commands", "a scrub succeeded although a block has no intact copy")
            w.complete(guest.volume, [request("write", second.offset, BLOCK)], [request("flush")])


@story_alone(light_load=True, servers=1, ends_stalled=True)
def all_drives_go_back(w):
    """Every drive forgets saved writes. The gateway knows better, so their readers must wait, or fail."""
    cluster, servers = w.cluster, w.cluster.named("server")
    images = {drive: f"{drive}.old" for server in servers for drive in cluster.drives(server)}
    fill(w, w.guests["idle"])
    with frozen(w, *servers):
        for drive, image in images.items():
            cluster.copy(drive, image)
    fill(w, w.guests["idle"])
    w.cut("--servers")
    for drive, image in images.items():
        cluster.copy(image, drive)
    w.spawn(cluster.start)
    w.probe("read")
    w.spawn(lambda: [cluster.run("volume", *words) for words in (["create", "v", "--size", "8M"], ["uri", "v"])])
    for _ in range(6):
        time.sleep(4)
        cluster.run("local", "stop", servers[-1])
        time.sleep(1)
        w.spawn(cluster.start)
    time.sleep(4)


@story_alone(light_load=True, servers=1, drive_size="400M", set=["manager.urgent-grace=1s"], ends_stalled=True)
def draining_a_full_drive(w):
    """It and another are off for a moment, so groups go on from one copy. It returns, and that copy dies."""
    cluster, (drained, away, dead) = w.cluster, w.cluster.named("server")
    cluster.must("balancer", "pause")
    size = (int(cluster.status()["drives"][0]["capacity_bytes"] * 0.93) // MIB - 8) * MIB
    guest = w.new_guest("large", Shape(size), queues=0)
    fill(w, guest)
    for rack in ("rack4", "rack5"):
        cluster.must("local", "add", "--rack", rack, "--drive-size", "1G")
    cluster.read_layout()
    wait_until(lambda: sum(d["condition"] == "up" for d in cluster.status()["drives"]) == 5, "room for a drain")
    with w.during(w.record.full_drives), slowed(w, cluster.named("server"), 200_000):
        guest.machine.load(queues=8)
        w.spawn(cluster.run, "drain", "--server", drained)
        require(comes_true(lambda: cluster.status()["groups"]["moving"], 20), "nothing moves")
        w.cut(away)
        time.sleep(5)
        w.cut(drained)
        require(comes_true(lambda: says(w, "one whole copy"), 20), "no group went on from one copy")
        time.sleep(3)
        w.spawn(cluster.start, drained)
        time.sleep(12)
        w.cut(dead)
    with w.during(w.record.full_drives):
        w.spawn(cluster.start, away)
        w.do("a drained volume to be read", guest.read_back)
        w.stop_guest("steady")
        w.do("its last answers", guest.machine.pause)


@story_alone(racks=3)
def one_rack_left(w):
    """The cluster was called healthy, so each copy must by itself hold every saved write."""
    storm(w)
    w.cluster.wait_healthy()
    w.cut_site() if w.chance(0.7) else w.cut("--servers")
    for rack in shuffled(w, w.cluster.racks)[1:]:
        for server in w.cluster.named("server", rack):
            replace_with_blank_drives(w, server)
    w.cluster.start()
    obey_until_served(w, "trust-survivor", or_confirm=True)


@story_alone(light_load=True, set=["manager.balance-after=1s"])
def racks_die_in_a_move(w):
    """Servers are drained and added under load. No move may leave a group without three racks, so two can be destroyed."""
    cluster = w.cluster
    with extra_volume(w, "cold", 64 * MIB, queues=1, slowness=3) as guest:
        fill(w, guest)
        for rack in shuffled(w, [*cluster.racks, "rack9"])[: w.random.randint(0, 2)]:
            cluster.must("local", "add", "--rack", rack)
        cluster.read_layout()
        with slowed(w, cluster.named("server"), w.random.choice([5_000, 20_000])):
            drained = [any_server(w, rack) for rack in shuffled(w, cluster.racks[:3])[: w.random.randint(1, 3)]]
            for server in drained:
                cluster.insist("drain", "--server", server)
            require(comes_true(lambda: cluster.status()["groups"]["moving"], 20), "nothing moves")
            w.dwell(8)
            destroy_two_racks(w)
        for server in drained:
            cluster.run("drain", "--server", server, "--cancel")


@story
def storm(w, ending=lambda: None, cuts_hosts=True, more_steps=()):
    """Slow drives, cold blocks, and many kinds of fault in any order. No drive loses data."""
    cluster, servers, serviced = w.cluster, w.cluster.named("server"), set()

    def cut_two():
        w.cut(*[any_server(w, rack) for rack in shuffled(w, cluster.racks)[:2]])
        time.sleep(w.random.uniform(2, 5))

    def cut_all():
        w.cut_site() if w.chance() and cuts_hosts else w.cut("--servers")
        start_all_but(w, *shuffled(w, servers)[: w.random.randint(0, 2)])

    def change_sides():
        pids = cluster.pids()
        w.cut(*shuffled(w, servers)[: w.random.randint(1, 2)])
        cluster.start(*[server for server in servers if not pids[server]])

    def freeze():
        with frozen(w, *shuffled(w, servers)[:2]):
            w.dwell(2)

    def service():
        serviced.add(server := any_server(w))
        orders = [["drain"], ["maintenance", "start", "--for", "8s", "--timeout", "3s"]]
        commands.append(w.spawn(cluster.run, *w.random.choice(orders), "--server", server))

    commands, steps = [], [cut_two, cut_all, cut_all, change_sides, change_sides, freeze, service, cluster.start]
    steps += [lambda: w.cut(any_server(w)), lambda: cluster.start(any_server(w)), lambda: restart_gateway(w)]
    steps += more_steps
    with extra_volume(w, w.new_name("cold"), 32 * MIB, queues=1, slowness=5) as guest:
        fill(w, guest)
        with slowed(w, servers, w.random.choice([10_000, 40_000])):
            for _ in range(12):
                w.random.choice(steps)()
                w.dwell(2.5)
            ending()
        cluster.start()
        for command in commands:
            w.wait_for(command, "a drain or maintenance to be ordered", 3 * PATIENCE)
        for server in serviced:
            cluster.insist("drain", "--server", server, "--cancel")
            cluster.insist("maintenance", "end", "--server", server, done=["not in maintenance"])


@story
def storm_and_death(w):
    """Whatever state a storm has left, no saved write is on one drive alone."""
    storm(w, lambda: destroy(w, any_server(w)))


@story_alone()
def storm_and_two_deaths(w):
    """A write may have been on those two drives alone. So reads may fail from then on, but never be wrong."""

    def lose_two():
        w.record.loss_accepted = time.monotonic()
        destroy(w, *[any_server(w, rack) for rack in shuffled(w, w.cluster.racks)[:2]])
        w.cluster.start()
        for _ in range(8):
            time.sleep(2)
            confirm_if_asked(w)
            w.cluster.run("trust-survivor", "--all", "--yes")
        obey_until_served(w, "accept-loss", or_confirm=True)

    storm(w, lose_two)


@story
def storm_and_map(w):
    """Whatever state a storm has left, the drives hold enough to rebuild the map."""
    storm(w, lambda: lose_and_rebuild_map(w))


@story
def failovers_without_managers(w):
    """Managers die, freeze or restart just as servers do. Any two managers can replace one server or two."""
    cluster = w.cluster

    def fail(name, is_frozen):
        w.dwell(0.3)
        cluster.signal(SIGSTOP if is_frozen else SIGKILL, name)

    with extra_volume(w, w.new_name("cold"), 32 * MIB, queues=1, slowness=5) as guest:
        fill(w, guest)
        for _ in range(3):
            count = w.random.randint(1, 2)
            servers = [any_server(w, rack) for rack in shuffled(w, cluster.racks)[:count]]
            managers = shuffled(w, cluster.named("manager"))[: 3 - count]
            for thread in [w.spawn(fail, name, w.chance()) for name in servers + managers]:
                thread.join()
            if len(managers) == 2:  # One manager alone makes no failover.
                time.sleep(2)
                w.cut(managers[0])
                cluster.start(managers.pop(0))
            w.expect_service(f"without {servers + managers}")
            w.cut(*servers, *managers)
            if w.chance(0.3):  # Those that missed the failovers return first, with the map gone.
                w.cut_site()
                erase_etcd(w)
                cluster.start(*cluster.named("etcd"), *servers, *managers)
                cluster.run("map", "rebuild", "--yes")
                cluster.start()
                insist_on_rebuild(w)
            cluster.start()
            cluster.wait_healthy()
            cluster.must("wait", "control-plane", "--timeout", f"{PATIENCE}s")


@story
def checked_cut(w):
    """`drive check` passes after any power cut. Two servers of one rack may then exchange a drive."""
    cluster = w.cluster
    w.cut("--servers") if w.chance() else cut_rack_by_rack(w)
    for drive in [drive for server in cluster.named("server") for drive in cluster.drives(server)]:
        if (result := cluster.run("drive", "check", drive)).returncode:
            w.complain("commands", f"drive check {drive} failed: {result.stdout}{result.stderr}")
    if w.chance():
        neighbours = cluster.named("server", w.random.choice(cluster.racks))
        one, other = (cluster.drives(server)[0] for server in neighbours[:2])
        cluster.note(f"exchange {one} and {other}")
        for source, target in [(one, f"{one}.moving"), (other, one), (f"{one}.moving", other)]:
            os.rename(source, target)
        adopt(w, [one, other])


@story
def called_back(w):
    """One rack is in maintenance, and running, when another goes dark."""
    serviced, dark = shuffled(w, w.cluster.racks)[:2]
    w.cluster.must("maintenance", "start", "--rack", serviced, "--for", "10m")
    w.dwell(2)
    w.cut(*w.cluster.named("server", dark))
    w.expect_service(f"with {serviced} in maintenance and {dark} dark")
    w.cluster.start()
    w.cluster.insist("maintenance", "end", "--rack", serviced)


@story_alone(light_load=True, servers=1)
def trim_on_full_drives(w):
    """A volume that once had a snapshot is trimmed when the drives are full. That must make room."""
    cluster, size = w.cluster, 150 * MIB
    with extra_volume(w, "trimmed", size) as trimmed, extra_volume(w, "filler", size) as filler:
        fill(w, trimmed)
        cluster.must("snapshot", "create", "trimmed@once")
        cluster.must("snapshot", "delete", "trimmed@once")
        with w.during(w.record.full_drives):
            fill(w, filler)
            for within in range(0, 40 * BLOCK, BLOCK):
                w.complete("filler", spread("write", size, within))
            require(comes_true(lambda: any(d["full"] for d in cluster.status()["drives"]), 10), "no drive is full")
            trims = [request("trim", offset, MIB) for offset in range(0, size, MIB)]
            w.complete("trimmed", trims, [request("flush")])
            if not all(trim.succeeded for trim in trims):
                w.complain("service", "a trim was refused on a full drive")
            wait_until(lambda: not any(drive["full"] for drive in cluster.status()["drives"]), "room")
            time.sleep(3)
        fill(w, filler)


@story_alone(light_load=True)
def two_dead_drives_at_once(w):
    """One copy goes out, and both counted copies die just as their witness begins."""
    with cold_volume(w, 24 * MIB) as (guest, _, (out, *dead)):
        with slowed(w, w.cluster.named("server"), 100_000):
            w.cut(out)
            w.complete(guest.volume, spread("write", 24 * MIB), [request("flush")])
            destroy(w, *dead)
        w.cluster.start()
        obey_until_served(w, "trust-survivor")


@story_alone(light_load=True)
def two_dead_drives_and_a_new_witness(w):
    """A witness is replaced for pausing. Both counted copies die before the new one has fetched all that it had."""
    w.cluster.must("balancer", "pause")
    with cold_volume(w, 96 * MIB) as (guest, _, (out, *dead)):
        w.cut(out)
        time.sleep(2)
        witnesses = [server for server in holders(w, fill(w, guest)[0]) if server not in dead]
        require(len(witnesses) == 1, f"the block's witnesses are {witnesses}")
        with slowed(w, w.cluster.named("server"), 200_000):
            with frozen(w, *witnesses):
                w.complete(guest.volume, [request("write", 0, BLOCK)], [request("flush")])
            destroy(w, *dead)
        w.cluster.start()
        obey_until_served(w, "trust-survivor")


def lose_the_marks(cluster):
    """They would expose an image at once. The managers must be down."""
    for marks in cluster.folder.glob("state/*.marks"):
        marks.unlink()


@story_alone(light_load=True, drive_size="64M", ends_stalled=True)
def trusted_young_image(w):
    """An operator trusts an image that lacks one saved write. The drives that have it return, and must say so."""
    cluster = w.cluster
    for volume in list(w.guests):  # Old data is fair here, so nothing is recorded.
        w.stop_guest(volume)
    w.new_volume("v", DENSE.size, w.host)

    def send(*batch):
        with Machine(w, w.host, "v") as machine, machine.queue() as queue:
            queue.submit(batch)

    w.do("a first write", send, first := request("write", 0, BLOCK, fua=True))
    time.sleep(3)
    trusted, *away = shuffled(w, list(holders(w, first)))
    (drive,) = cluster.drives(trusted)
    with frozen(w, *cluster.named("server")):
        cluster.copy(drive, f"{drive}.old")
    w.do("a second write", send, request("write", 0, BLOCK, fua=True))
    w.cut_site()
    lose_the_marks(cluster)
    cluster.copy(f"{drive}.old", drive)
    start_all_but(w, *away)
    sending = w.spawn(send, read := request("read", 0, BLOCK), request("write", BLOCK, BLOCK, fua=True))
    wait_until(lambda: cluster.run("trust-survivor", "--all", "--yes") and not sending.is_alive(), "the image to serve")
    require(read.values == [first.id], "the image did not go on by itself")
    cluster.start()
    if not comes_true(lambda: cluster.status()["groups_with_newer_copy"], 30):
        w.complain("1", "a returning drive's newer write was given up in silence")


@story
def staggered_cut_and_dead_drives(w):
    """Racks go dark in quick succession, perhaps with slow drives, and one server returns blank or not at all."""
    cluster = w.cluster
    with slowed(w, cluster.named("server"), w.random.choice([0, 0, 10_000, 40_000])):
        longest = w.random.choice([0.1, 0.5, 1.5, 5])
        for rack in shuffled(w, cluster.racks):
            w.cut("--rack", rack) if w.chance(0.3) else w.cut(*cluster.named("server", rack))
            time.sleep(w.random.uniform(0, longest))
    if w.chance():
        w.cut_site()
    replace_with_blank_drives(w, dead := any_server(w))
    absent = [dead] * w.chance()
    if w.chance():  # Power also returns rack by rack.
        for rack in shuffled(w, cluster.racks):
            w.spawn(cluster.start, *[n for n, p in cluster.layout.items() if p["rack"] == rack and n not in absent])
            w.dwell(4)
    start_all_but(w, *absent)
    w.expect_service(f"after a staggered cut that {dead}'s drives did not survive")


@story_alone(light_load=True, drives=2)
def staggered_cut_in_a_move(w):
    """Copies are moving between two drives of one server as the racks go dark. That server does not return."""
    cluster = w.cluster
    cluster.must("balancer", "pause")
    cluster.must("drain", "--server", "server4", "--wait", "--timeout", f"{PATIENCE}s")  # The rest of its rack
    for drive in cluster.drives("server1") * 2:
        moves, pids = (lambda: cluster.count_in_logs("JoinerCounted").total()), cluster.pids()
        with slowed(w, cluster.named("server"), 40_000):
            before = moves()
            cluster.must("drain", "--drive", f"server1:{drive}")
            require(comes_true(lambda: moves() > before, 20), "nothing moves")
            for server in cluster.named("server", "rack2"):  # At once, while the group counts four copies.
                os.kill(pids[server], SIGKILL)
            time.sleep(2)
            w.cut("--servers")
        start_all_but(w, "server1")
        w.expect_service("after a staggered cut in a move, without server1")
        cluster.start()
        cluster.insist("drain", "--drive", f"server1:{drive}", "--cancel")
        cluster.wait_healthy()


@contextmanager
def loop_device(file, *options):
    command = ["losetup", "--find", "--show", *options, file]
    device = subprocess.run(command, capture_output=True, text=True).stdout.strip()
    require(device, "there is no loop device")
    try:
        yield device
    finally:
        subprocess.run(["losetup", "--detach", device])


def sectors_written(device):
    return int(Path(f"/sys/block/{Path(device).name}/stat").read_text().split()[6])


@story_alone(light_load=True, servers=1, unshare=True, ends_stalled=True)
def shared_device(w):
    """Two servers reach one device by different paths, perhaps while no manager answers. Only its owner may write."""
    cluster, file = w.cluster, w.cluster.folder / "drives" / "shared.img"
    with open(file, "wb") as blank:
        blank.truncate(256 * MIB)

    def server(number, device):
        place = "--name", f"sharer{number}", "--rack", "rack1", "--listen", f"127.0.0.1:{7000 + 100 * number}"
        return by_hand(w, "server", *place, "--drive", device, "--poll", "0s")

    with loop_device(file) as one, loop_device(file) as other:
        cluster.must("drive", "format", one, "--name", "sharer1")
        with server(1, one) as first:
            wait_until(lambda: sum(d["condition"] == "up" for d in cluster.status()["drives"]) == 4, "a new drive")
            cluster.must("remove", "--server", "server1", "--timeout", f"{PATIENCE}s")
            before = sectors_written(other)
            with frozen(w, *(cluster.named("manager") if w.chance() else [])), server(2, other):
                if w.chance():
                    first.send_signal(SIGSTOP)
                if comes_true(lambda: sectors_written(other) > before, 20):
                    w.complain("1", "a server wrote to a device that belongs to another")
                first.send_signal(SIGCONT)
        if (result := cluster.run("drive", "check", one)).returncode:
            w.complain("1", f"a shared device is damaged: {result.stdout}{result.stderr}")
        with server(1, one):
            cluster.wait_healthy()
            destroy(w, "server2")
            w.expect_service("from a device that was shared")
            w.do("a volume to be read", w.guests["steady"].read_back)


@story_alone(light_load=True, rebuild_grace="2s")
def let_go_while_dark(w, is_noticed=True, meanwhile=lambda dark: None, longest_wait=5):
    """A dark drive's copies are rebuilt. A block then rots on all three of its drives, and the dark one returns."""
    cluster = w.cluster
    cluster.must("balancer", "pause")
    with cold_volume(w, 8 * MIB) as (guest, writes, (dark, *_)):
        time.sleep(2)
        w.cut(dark)
        wait_until(lambda: not copies_on(w, dark), f"{dark} to be rebuilt")
        cluster.wait_healthy()
        time.sleep(2)
        with w.during(w.record.ruined, guest.volume, 0):
            damage(w, [place for server, places in holders(w, writes[0]).items() if server != dark for place in places])
            if is_noticed:
                w.complete(guest.volume, [request("read", 0, BLOCK)])
                w.dwell(longest_wait)
            meanwhile(dark)
            cluster.start()
            time.sleep(15)
            cluster.wait_healthy()
            cluster.run("scrub", "--wait")


@story_alone(**let_go_while_dark.options)
def let_go_at_once(w):
    """The same, but the dark drive returns before the others have had time to report the rot."""
    let_go_while_dark(w, longest_wait=0)


@story_alone(**let_go_while_dark.options)
def let_go_before_the_rot_is_seen(w):
    """The same, but nobody reads the block until that drive has been back for a while."""
    let_go_while_dark(w, is_noticed=False)


@story_alone(**let_go_while_dark.options)
def let_go_across_a_cut(w):
    """The rot is known, but the site loses power, and perhaps its map, before the dark drive returns with the rest."""

    def cut(dark):
        wait_until(lambda: w.cluster.status()["lost_blocks"], "status to name a lost block")
        time.sleep(3)
        w.cut_site(sparing=["gateway1"])
        if w.chance():
            erase_etcd(w)
            start_all_but(w, *[dark] * w.chance())
            insist_on_rebuild(w)

    let_go_while_dark(w, meanwhile=cut)


@story_alone(light_load=True)
def cut_off_write(w):
    """One copy goes dark with writes that the others lack, as the site loses power. The others are then destroyed."""
    w.cluster.must("balancer", "pause")
    with cold_volume(w, 96 * MIB) as (guest, _, (dark, *dead)):
        with frozen(w, *w.cluster.named("manager")):  # So that no group drops a copy first.
            cut_site_with_writes_on(w, guest, [dark])
        start_all_but(w, dark)
        w.expect_service(f"without {dark}")
        wait_until(guest.is_up, "the guest to boot")
        w.complete(guest.volume, spread("write", 96 * MIB, within=BLOCK), [request("flush")])
        destroy(w, *dead)
        w.cluster.start()
        obey_until_served(w, "trust-survivor")


@story_alone(light_load=True, racks=5, servers=1, set=["manager.urgent-grace=10m"], ends_stalled=True)
def witness_named_again(w):
    """A group's two standbys pause in turn, so the first is its witness again. Then both counted copies die.

    Other groups may be left with too few drives, so only this one is written and read.
    """
    cluster, servers = w.cluster, w.cluster.named("server")
    cluster.must("balancer", "pause")
    w.stop_guest("steady")
    guest = w.new_guest("cold", Shape(192 * MIB), queues=0)
    objects = range(0, guest.shape.size, len(cluster.json("volume", "show", "cold")["groups"]) * MIB)

    def save(*places):
        w.complete("cold", writes := [request("write", offset, length, fua=True) for offset, length in places])
        return writes[0]

    out, *dead = shuffled(w, list(holders(w, save(*[(offset, MIB) for offset in objects]))))
    w.cut(out)
    time.sleep(3)
    first = [server for server in holders(w, save(*[(offset, MIB) for offset in objects])) if server not in dead]
    require(len(first) == 1, f"the group's witnesses are {first}")
    second = [server for server in servers if server not in (out, *dead, *first)]
    with slowed(w, servers, w.random.choice([100_000, 200_000])):
        for turn in range(turns := w.random.randint(2, 4)):
            with frozen(w, *(second if turn % 2 else first)):
                save((turn * BLOCK, BLOCK))
            time.sleep(w.random.choice([0, 0.5, 2]) * (turn + 1 < turns))
        destroy(w, *dead)
    read_from_old_copy_and_witnesses(w, objects)


def read_from_old_copy_and_witnesses(w, objects, absent=()):
    cluster = w.cluster
    start_all_but(w, *absent)
    reading = w.send("cold", [request("read", offset, MIB) for offset in objects])

    def is_read():
        time.sleep(2)
        confirm_if_asked(w)
        cluster.run("trust-survivor", "--all", "--yes")
        return not reading.is_alive()

    wait_until(is_read, "a group whose old copy and witnesses have every write")


@story_alone(light_load=True, racks=5, servers=1, set=["manager.urgent-grace=10m"], ends_stalled=True)
def earlier_witness(w):
    """A witness goes dark with writes that are cut off, or after a delete. Both counted copies die as the next takes over."""
    cluster, servers = w.cluster, w.cluster.named("server")
    cluster.must("balancer", "pause")
    w.stop_guest("steady")
    guest = w.new_guest("cold", Shape(384 * MIB), queues=0)
    objects = range(0, guest.shape.size, len(cluster.json("volume", "show", "cold")["groups"]) * MIB)

    def save(*places):
        w.complete("cold", writes := [request("write", offset, length, fua=True) for offset, length in places])
        return writes[0]

    def cut_off(volume, writes, server):
        with frozen(w, *cluster.named("manager")), slowed(w, [it for it in servers if it != server], 5_000_000):
            time.sleep(0.1)
            w.send(volume, writes)
            time.sleep(0.9)
            w.cut("gateway1", *servers)

    out, *dead = shuffled(w, list(holders(w, save(*[(offset, BLOCK) for offset in objects]))))
    if has_delete := w.chance():
        w.new_guest("doomed", Shape(96 * MIB), queues=0)
        cut_off("doomed", spread("write", 96 * MIB), out)
        start_all_but(w, out)
        w.stop_guest("doomed")
        cluster.insist("volume", "delete", "--purge", "doomed", "--force", done=GONE)
        wait_until(guest.is_up, "the guest to boot")
    else:
        w.cut(out)
    time.sleep(3)
    first = [server for server in holders(w, save(*[(offset, MIB) for offset in objects])) if server not in dead]
    require(len(first) == 1, f"the group's witnesses are {first}")
    time.sleep(3)
    if not has_delete:
        cut_off("cold", [request("write", offset, BLOCK) for offset in objects], *first)
    with slowed(w, servers, 150_000):
        w.cut(*first) if has_delete else start_all_but(w, out, *first)
        time.sleep(3 if has_delete else 10)
        start_all_but(w, out)  # Another group may need that server.
        wait_until(guest.is_up, "the guest to boot")
        save((BLOCK, BLOCK))
        destroy(w, *dead)
    read_from_old_copy_and_witnesses(w, objects)


@story_alone(light_load=True, servers=1, ends_stalled=True)
def old_receipt(w):
    """Every drive forgets saved writes while their gateway is frozen, and goes on through many epochs."""
    cluster, servers, host = w.cluster, w.cluster.named("server"), w.other_hosts[0]
    for volume in list(w.guests):  # Their gateway would expose the drives at once.
        w.stop_guest(volume)
        cluster.must("volume", "delete", "--purge", volume)
    images = {drive: f"{drive}.old" for server in servers for drive in cluster.drives(server)}
    machine = new_machine(w, host)
    run(w, machine, *cover("write", DENSE.size))
    with frozen(w, *servers):
        for drive, image in images.items():
            cluster.copy(drive, image)
    run(w, machine, *cover("write", DENSE.size))
    machine.boot.deposed = time.monotonic()  # It may wait, or fail.
    with frozen(w, host.gateway):
        w.cut("--servers")
        w.cut(*cluster.named("manager"))
        lose_the_marks(cluster)
        for drive, image in images.items():
            cluster.copy(image, drive)
        cluster.start()
        other = w.new_guest("other", Shape(32 * MIB), queues=0)
        for _ in range(w.random.choice([5, 9, 20])):
            w.complete("other", spread("write", other.shape.size), [request("flush")])
            w.cut("--servers")
            cluster.start()
        w.complete("other", spread("write", other.shape.size), [request("flush")])
    w.spawn(machine.submit, spread("read", DENSE.size)).join(10)


@story_alone(light_load=True)
def twin_server(w):
    """A machine with a new drive keeps taking a running server's name. That must cost no data, and need no operator."""
    cluster, file = w.cluster, w.cluster.folder / "drives" / "twin.img"
    cluster.must("balancer", "pause")
    with cold_volume(w, 32 * MIB) as (_, _, (server, *others)):
        with open(file, "wb") as blank:
            blank.truncate(256 * MIB)
        cluster.must("drive", "format", file, "--name", server)
        before = copies_on(w, server)
        place = "--name", server, "--rack", cluster.layout[server]["rack"], "--listen", f"{cluster.nbd_address[0]}:7100"
        for _ in range(3):
            with by_hand(w, "server", *place, "--drive", file, "--drive-kind", "sim", "--poll", "0s"):
                w.dwell(6)
        cluster.wait_healthy()
        w.reached["copies that left a server with a twin"] += before - copies_on(w, server)
        destroy(w, others[0])
        w.expect_service("from a server that had a twin")
        cluster.start()


@story_alone(light_load=True, set=["manager.urgent-grace=1s"])
def rotten_tail(w):
    """A write reaches one copy, and rots there. The group goes on from that copy, and then the others return."""
    cluster = w.cluster
    cluster.must("balancer", "pause")
    w.stop_guest("steady")
    cluster.must("volume", "delete", "--purge", "steady")
    with cold_volume(w, 8 * MIB) as (guest, _, (survivor, *away)):
        time.sleep(2)
        # A later write follows, or the damage would pass for a write that the cut had torn.
        *unsaved, later = [request("write", n * BLOCK, BLOCK) for n in range(6)]
        with frozen(w, *cluster.named("manager")):  # So that no group goes on before the rot.
            set_faults(w, away, delay_micros=5_000_000)
            time.sleep(0.1)
            for write in (*unsaved, later):
                w.send(guest.volume, [write])
                time.sleep(0.03)
            w.cut(*away, "gateway1")
            w.host.lose_power()
            set_faults(w, away)
            # The cut may have left some of them on other drives too.
            places = next((it for write in unsaved if list(it := holders(w, write)) == [survivor]), {})
            damage(w, places.get(survivor, []))
        start_all_but(w, *away)
        comes_true(lambda: not cluster.status()["groups"]["not_serving"] and not says(w, "one whole copy"), 30)
        time.sleep(5)
        cluster.start()
        cluster.wait_healthy()
        cluster.run("scrub", "--wait")
        w.host.regain_power()
        require(places, "no unsaved write is on the survivor alone")


@story_alone(light_load=True, rebuild_grace="2s")
def storm_over_rot(w):
    """Many blocks have rotted unseen on all copies but one. No storm may cost them that one, nor may a merge."""
    cluster, size = w.cluster, 24 * MIB
    cluster.must("balancer", "pause")
    with extra_volume(w, "rotten", size) as guest:
        fill(w, guest)
        cluster.must("snapshot", "create", "rotten@beneath")
        places = {contents(write.id, write.offset, BLOCK): [] for write in fill(w, guest)}
        time.sleep(3)
        with frozen(w, *cluster.named("manager")), frozen(w, *cluster.named("server")):
            for drive in (drive for server in cluster.named("server") for drive in cluster.drives(server)):
                with open(drive, "rb") as file:
                    for offset in find_blocks(drive, places.__contains__):
                        places[os.pread(file.fileno(), BLOCK, offset)].append((drive, offset))
            thrice = [found for found in places.values() if len(found) == 3]  # Others may include an erased block.
            damage(w, [place for found in thrice for place in shuffled(w, found)[1:]])
        w.reached["blocks with one good copy"] += len(thrice)
        cluster.must("balancer", "resume")
        merging = []

        def merge():
            merging.append(w.spawn(cluster.run, "snapshot", "delete", "rotten@beneath"))

        storm(w, cuts_hosts=False, more_steps=[merge, merge])  # A guest that booted would find the rot.
        for command in merging:
            w.wait_for(command, "a snapshot's delete")
        cluster.wait_healthy()
        time.sleep(5)
        cluster.run("scrub", "--wait")
