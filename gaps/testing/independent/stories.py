"""Stories in which servers, drives and the gateway fail."""

import json
import os
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from cluster import PATIENCE, wait_until
from faults import (
    any_server,
    cut_rack_by_rack,
    erase_etcd,
    extra_volume,
    insist_on_rebuild,
    lose_and_rebuild_map,
    replace_with_blank_drives,
    restart_gateway,
    shuffled,
    slowed,
    start_all_but,
    story,
    story_alone,
    take_image,
)
from record import BLOCK
from workload import MIB, Shape, cover, request


@story
def power_cuts(w):
    """All servers at once, and again while they recover."""
    for _ in range(w.random.randint(1, 3)):
        w.cut("--servers")
        if w.chance(0.3):
            w.cluster.kill("gateway1")
        w.outage(w.random.choice([0, 1.2]))
        w.cluster.start()
        w.dwell(1)


@story
def site_cut(w):
    """The hypervisor goes too, in the middle of commits, so only flushed writes must survive."""
    w.probe(*["write", "flush"] * 200)
    w.dwell(0.3)
    w.cut_site()
    absent = any_server(w)
    start_all_but(w, absent)
    w.expect_service(f"after the site's cut, without {absent}")


@story
def staggered_cut(w):
    """Racks go dark one by one, and then one server's drives never return."""
    cut_rack_by_rack(w)
    if w.chance(0.3):
        w.cut_site()
    dead = any_server(w)
    start_all_but(w, dead)
    w.expect_service(f"after a staggered cut, without {dead}")
    replace_with_blank_drives(w, dead)


@story_alone(light_load=True, drives=2)
def late_drives(w):
    """After a cut, servers start before some of their drives have appeared. An SSD can take minutes to recover."""
    cluster = w.cluster
    w.cut("--servers")
    drives = [drive for server in cluster.named("server") for drive in cluster.drives(server)]
    late = shuffled(w, drives)[w.random.choice([0, 2, 4]) :]
    for drive in late:
        os.rename(drive, f"{drive}.late")
        os.symlink("absent", drive)  # Or `local start` would make a blank one.
    w.spawn(cluster.start)
    time.sleep(15)
    for drive in late:
        os.rename(f"{drive}.late", drive)
        w.dwell(1)
    w.expect_service("from drives that appeared late")
    cluster.wait_healthy()


@story
def lone_survivor(w):
    """Two racks' servers die. Reads must go on, and writes must not."""
    for rack in shuffled(w, w.cluster.racks)[1:]:
        w.cut(*w.cluster.named("server", rack))
        w.dwell(1)
    if len(w.cluster.racks) == 3:  # Otherwise some groups have no copy left.
        reading = w.probe("read")
        wait_until(lambda: not reading.is_alive(), "reads from lone survivors")
    w.outage(3)
    if w.chance():
        w.cut("--servers")


@story
def two_servers_die(w):
    """Groups that are left with one copy must take writes again, and then survive a cut."""
    dead = [any_server(w, rack) for rack in shuffled(w, w.cluster.racks)[:2]]
    for server in dead:
        w.cut(server)
        w.dwell(0.5)
    w.expect_service(f"without {dead}")
    w.cut("--servers")
    start_all_but(w, *dead)
    w.expect_service(f"after a cut, without {dead}")
    for server in dead:
        if w.chance():
            replace_with_blank_drives(w, server)


@story_alone(light_load=True, racks=5, servers=1, drives=2)
def two_racks_with_a_manager(w):
    """Two servers lose power in one instant, and a manager too. Then a third does, while only one manager runs."""
    time.sleep(3)  # The managers have met.
    w.cut("manager3", *[any_server(w, rack) for rack in ("rack3", "rack4")])
    w.expect_service("without two servers and a manager")
    w.settle()
    w.cut("manager2", "manager3", any_server(w, "rack3"))
    time.sleep(3)  # Its groups wait for a second manager, and give no errors.
    w.cluster.start("manager2")
    w.expect_service("without a server, once a second manager is back")


@story
def survivor_lost(w):
    """Groups go on from one copy, which is lost before it has been copied. The copies left behind return."""
    size = 64 * MIB
    with extra_volume(w, "bulk", size):
        filling = w.send("bulk", *cover("write", size))
        wait_until(lambda: not filling.is_alive(), "bulk to be filled")
        survivor, *behind = [any_server(w, rack) for rack in shuffled(w, w.cluster.racks)[:3]]
        ending = w.random.choice([lose_alone, lose_alone, lose_in_a_cut, lose_in_a_cut, lose_with_the_map])
        with slowed(w, w.cluster.named("server"), 40_000):  # So that the new members take long to fill.
            for servers in [behind] if w.chance() else [behind[:1], behind[1:]]:
                w.cut(*servers)
            w.expect_service(f"without {behind}")
            w.dwell(1)
            w.cut(survivor)
        ending(w, survivor, behind)


def lose_alone(w, survivor, behind):
    absent = [survivor, *shuffled(w, behind)[: w.chance()]]
    start_all_but(w, *absent)
    w.expect_service(f"from the old copies, without {absent}")
    if w.chance():
        replace_with_blank_drives(w, survivor)


def lose_in_a_cut(w, survivor, behind):
    w.cut("--servers") if w.chance() else w.cut_site()
    if w.chance():  # And again while the successor rolls forward.
        start_all_but(w, survivor)
        w.dwell(1)
        w.cut("--servers")
    start_all_but(w, survivor)
    w.expect_service(f"from {behind} after a cut, without {survivor}")
    if w.chance():
        replace_with_blank_drives(w, survivor)


def lose_with_the_map(w, survivor, _):
    w.cut_site()
    erase_etcd(w)
    start_all_but(w, survivor)
    w.cluster.run("map", "rebuild", "--yes")  # It may rightly ask for the survivor.
    w.dwell(5)
    w.cluster.start()
    insist_on_rebuild(w)


@story
def discards(w):
    """Space is freed, discarded and written again, and the power goes just as a drive reports a discard."""

    def discarded():
        drives = w.cluster.json("status")["drives"]
        return sum(drive["counters"]["discarded_blocks"] for drive in drives if drive["counters"])

    size = 32 * MIB
    with extra_volume(w, "churn", size):
        for _ in range(3):
            before = discarded()
            kinds = ["write", w.random.choice(["trim", "zero"]), "write", "write"]
            churning = w.send("churn", *[batch for kind in kinds for batch in cover(kind, size)])
            w.dwell(2)
            wait_until(lambda: discarded() != before, "a discard")
            w.cut("--servers") if w.chance(0.7) else w.cut_site()
            w.cluster.start()
            w.dwell(0.3)  # Each start discards all empty segments again.
            w.cut("--servers")
            absent = any_server(w)
            start_all_but(w, absent)
            wait_until(lambda: not churning.is_alive(), f"writes to discarded space, without {absent}")
            w.cluster.start()
            if not w.has_second_fault:  # A drive that is kept slow is rightly left out.
                w.cluster.wait_healthy()


@story
def old_image(w):
    """A drive comes back as an old image of itself, at first with few others to contradict it."""
    server = any_server(w)
    restore = take_image(w, server)
    w.dwell(3)
    cut_rack_by_rack(w) if w.chance() else w.cut("--servers")
    if w.chance():
        w.cut_site()
    restore()
    late = w.random.choice([rack for rack in w.cluster.racks if rack != w.cluster.layout[server]["rack"]])
    start_all_but(w, *[other for other in w.cluster.named("server") if other != server])
    w.dwell(6)
    start_all_but(w, *w.cluster.named("server", late))
    time.sleep(3)


@story
def gateway_kills(w):
    """While requests overlap, and sometimes while a paused server holds some of their parts back."""
    for _ in range(5):
        paused = [any_server(w)] if w.chance(0.7) else []
        w.cluster.signal(SIGSTOP, *paused)
        # One write spans two groups, and another lands on one half of it.
        ends = range(MIB, 8 * MIB, MIB)
        spanning = [request("write", end - BLOCK, 2 * BLOCK) for end in ends]
        halves = [request("write", end - w.random.choice([0, BLOCK]), BLOCK) for end in ends]
        w.send("idle", spanning + halves, [request("read", end - BLOCK, 2 * BLOCK) for end in ends])
        w.dwell(0.1)
        restart_gateway(w)
        w.cluster.signal(SIGCONT, *paused)
        w.dwell(1)


@story
def pauses(w):
    """Any three processes freeze, and wake with old ideas."""
    unused = [host.gateway for host in w.other_hosts]
    for _ in range(3):
        frozen = w.random.sample([name for name in w.cluster.layout if name not in unused], 3)
        w.cluster.signal(SIGSTOP, *frozen)
        w.dwell(4)
        w.cluster.signal(SIGCONT, *frozen)
        w.dwell(0.5)


@story
def bad_drive(w):
    """One drive fails, hangs or lies, and then the power goes."""
    faults = Path(w.random.choice(w.cluster.drives(any_server(w))) + ".faults")
    kinds = {"hung": True, "delay_micros": 200_000, "barrier_error": 1.0, "write_error": 0.1}
    kinds |= {"read_error": 0.2, "bit_rot": 0.05, "lost_write": 0.05, "misdirected_write": 0.02}
    fault = w.random.choice([*kinds.items(), ("ignored_barrier", 1.0)])
    w.cluster.note(f"{faults}: {fault}")
    faults.write_text(json.dumps(dict([fault])))
    time.sleep(2)
    w.cut("--servers")
    faults.unlink()
    w.cluster.start()
    repair(w)


@story
def rot(w):
    """Bytes change all over one drive, while it runs or while the power is off. The map may be lost too."""
    if w.chance():
        w.cut("--servers")
    drive = w.random.choice(w.cluster.drives(any_server(w)))
    w.cluster.note(f"rot in {drive}")
    with open(drive, "r+b", buffering=0) as file:
        blocks = [
            b for b in range(os.path.getsize(drive) // BLOCK) if any(os.pread(file.fileno(), 16, b * BLOCK))
        ]
        for block in w.random.sample(blocks, min(len(blocks), w.random.choice([20, 500]))):
            os.pwrite(file.fileno(), w.random.randbytes(8), block * BLOCK + w.random.randrange(BLOCK - 8))
    lose_and_rebuild_map(w) if w.chance(0.4) else w.cluster.start()
    time.sleep(2)
    repair(w)


def repair(w):
    """docs/guides/after-a-power-cut.md: replace a drive that fails again, wait, and scrub."""
    w.expect_service("beside one bad drive")

    def is_healthy():
        for drive in w.cluster.json("status")["drives"]:
            if drive["condition"] == "failed":
                w.cluster.kill(drive["server"])
                w.cluster.must("drive", "format", "--force", drive["slot"])
                w.cluster.start()
        return not w.cluster.run("wait", "healthy", "--timeout", "5s").returncode

    wait_until(is_healthy, "health after a bad drive")
    w.cluster.must("scrub", "--wait")


@story
def full_drives(w):
    """A volume fills the drives, and the power is cut while they are full. The map may be lost too."""
    size = sum(
        drive["capacity_bytes"] for drive in w.cluster.json("status")["drives"] if drive["condition"] == "up"
    )
    size = size // 3 // MIB * MIB
    filler = w.new_guest("filler", Shape(size), queues=0)

    def fill():
        for offset in range(0, size, MIB):
            filler.submit([request("write", offset, MIB), request("flush")])

    with w.during(w.record.full_drives):
        filling = w.spawn(fill)
        wait_until(lambda: not filling.is_alive(), "writes to succeed or fail", 2 * PATIENCE)
        for _ in range(2):
            w.dwell(3)
            w.cut("--servers") if w.chance() else cut_rack_by_rack(w)
            lose_and_rebuild_map(w) if w.chance(0.3) else w.cluster.start()
            reading = w.spawn(filler.read_back)
            wait_until(lambda: not reading.is_alive(), "reads from full drives after a cut")
        w.stop_guest("filler")
        w.cluster.insist("volume", "delete", "--purge", "filler")
        wait_until(lambda: not w.cluster.json("status")["purging_volumes"], "the filler's space")
        wait_until(lambda: not any(d["full"] for d in w.cluster.json("status")["drives"]), "room")
        time.sleep(3)
