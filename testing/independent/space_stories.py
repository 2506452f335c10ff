"""Stories about how much fits on the drives, and about getting room back."""

import time
from pathlib import Path

import snapshots
from cluster import GONE, PATIENCE, wait_until
from faults import (
    any_server,
    comes_true,
    extra_volume,
    fill,
    lose_and_rebuild_map,
    remove_extra_volume,
    require,
    restart_gateway,
    says,
    shuffled,
    slowed,
    story_alone,
)
from guest import Guest, Machine
from record import BLOCK
from workload import MIB, Shape, cover, request


def fill_to(w, share, length):
    """Writes `length` bytes of each mebibyte, with a snapshot after every hundredth part. None may be refused."""
    cluster = w.cluster
    w.stop_guest("steady")
    cluster.must("volume", "delete", "--purge", "steady")
    wanted = int(share * min(drive["capacity_bytes"] for drive in cluster.status()["drives"])) // length
    w.new_volume("filler", wanted * MIB, w.host)
    step = wanted // 100 + 1
    with Machine(w, w.host, "filler") as filler, filler.queue() as queue:
        for first in range(0, wanted, step):
            writes = [request("write", n * MIB, length) for n in range(first, min(first + step, wanted))]
            w.do("writes to a drive that is filling", queue.submit, writes)
            if any(write.error for write in writes):
                w.complain("space", f"a write was refused when data filled {share * first / wanted:.0%} of a drive")
                break
            cluster.insist("snapshot", "create", f"filler@s{first}")
    cluster.insist("volume", "delete", "--purge", "filler", "--with-snapshots", "--force", done=GONE)
    wait_until(lambda: not cluster.status()["purging_volumes"], "the filler's space")


@story_alone(light_load=True, servers=1, drive_size="400M")
def usable_space(w):
    """Writes succeed until they fill 85% of each drive."""
    fill_to(w, 0.85, MIB)


@story_alone(light_load=True, servers=1)
def usable_space_when_sparse(w):
    """With one block in each mebibyte, they succeed until 70%."""
    fill_to(w, 0.70, BLOCK)


@story_alone(light_load=True, drive_size="128M")
def deleted_snapshots_make_room(w):
    """A rebuild finds no room, and the operator deletes snapshots. The rebuild must then finish."""
    cluster = w.cluster
    with extra_volume(w, "v", 24 * MIB) as guest:
        for n, mib in enumerate([1, 24, 24, 24, 24]):
            fill(w, guest, mib * MIB)
            cluster.must("snapshot", "create", f"v@s{n}")
        w.cut("server3")
        with w.during(w.record.full_drives):
            cluster.erase(drive := cluster.drives("server3")[0])
            Path(drive).write_text("destroyed")
            cluster.start()
            require(comes_true(lambda: says(w, "cannot be rebuilt"), 60), "the rebuild found room")
            for n in range(4):
                cluster.insist("snapshot", "delete", f"v@s{n}", done=GONE)
            cluster.wait_healthy()


def fullest(w):
    return max(d["used_bytes"] / d["capacity_bytes"] for d in w.cluster.status()["drives"] if d["condition"] == "up")


def fill_until(w, share):
    """With a volume that nobody reads, until the fullest drive has that much."""
    w.new_volume("filler", "4G", w.host)
    with Machine(w, w.host, "filler") as filler, filler.queue() as queue:
        for first in range(0, 4096, 4):
            if fullest(w) >= share:
                return
            w.do("a filler's writes", queue.submit, [request("write", (first + n) * MIB, MIB) for n in range(4)])
            time.sleep(0.1 if fullest(w) < share - 0.2 else 1.2)  # Drives report once a second.


@story_alone(light_load=True, racks=4, servers=1, drive_size="128M", rebuild_grace="2s")
def rebuild_without_room(w):
    """A dead drive's copies do not all fit on the rest. Managers keep restarting, and no guest may be refused."""
    cluster = w.cluster
    w.complete("steady", *cover("write", 8 * MIB))
    w.complete("idle", *cover("write", 8 * MIB))
    fill_until(w, 0.8)
    w.cut(any_server(w))
    for _ in range(8):
        w.dwell(4)
        cluster.kill(manager := w.random.choice(cluster.named("manager")))
        cluster.start(manager)
        w.complete("idle", *cover("write", 8 * MIB))
    w.reached["rebuilds without room"] += comes_true(lambda: cluster.status()["groups"]["short_of_room"], 20)
    w.complete("idle", *cover("write", 8 * MIB))
    cluster.insist("volume", "delete", "--purge", "filler", "--force", done=GONE)
    cluster.wait_healthy()


def overfill(w, pool=None):
    """With a volume that nobody reads, until twenty writes have been refused."""
    w.new_volume("filler", "4G", w.host, pool=pool)
    with Machine(w, w.host, "filler") as filler, filler.queue() as queue:
        writes = []
        while sum(bool(write.error) for write in writes) < 20:
            writes.append(request("write", len(writes) * MIB, MIB))
            w.do("a filler's write", queue.submit, writes[-1:])


@story_alone(light_load=True, racks=4, servers=1, drive_size="128M")
def full_drives_are_named(w):
    """A guest's trims and writes keep a drive at the brim. While it is being refused, `status` must say why."""
    requests = w.guests["steady"].machine.boot.requests
    with w.during(w.record.full_drives):
        overfill(w)
        time.sleep(3)
        for _ in range(20):
            start, is_named = time.monotonic(), says(w, "No space is left")
            refusals = [r.end for r in requests if r.error]
            if all(any(start - back < end < start - back + 1 for end in refusals) for back in (1, 2, 3)):
                w.reached["questions while a guest is refused"] += 1
                if not is_named:
                    w.complain("commands", "a guest has been refused for three seconds, and status names no full drive")
            time.sleep(0.7)
        w.cluster.insist("volume", "delete", "--purge", "filler", "--force", done=GONE)
        wait_until(lambda: fullest(w) < 0.5, "the filler's room")
        time.sleep(3)


@story_alone(**full_drives_are_named.options)
def cut_merges(w):
    """Snapshots are deleted on full drives, and the power keeps going while their layers merge."""
    cluster, size = w.cluster, 24 * MIB
    with extra_volume(w, "v", size) as guest, w.during(w.record.full_drives):
        for n in range(4):
            fill(w, guest)
            snapshots.take(w, guest.machine, f"v@s{n}")
        overfill(w)
        snapshots.read(w, "v@s3", guest.shape)
        for n in w.random.sample(range(3), 3):
            cluster.insist("snapshot", "delete", f"v@s{n}", done=GONE)
            w.dwell(0.5)
            w.cut("--servers") if w.chance() else w.cut(any_server(w))
            cluster.start()
        wait_until(lambda: not says(w, "Waiting for") and fullest(w) < 0.9, "the snapshots' room")
        snapshots.read(w, "v@s3", guest.shape)
        cluster.insist("volume", "delete", "--purge", "filler", "--force", done=GONE)
        time.sleep(3)


@story_alone(light_load=True, servers=1, drive_size="128M")
def flatten_called_off(w):
    """A clone that is in use does not fit beside its parent. Its flattening is called off, and must keep no room."""
    cluster, shape = w.cluster, Shape(64 * MIB)
    w.stop_guest("steady")
    cluster.must("volume", "delete", "--purge", "steady")
    with extra_volume(w, "image", shape.size) as image:
        fill(w, image)
        snapshots.take(w, image.machine, "image@gold")
        snapshots.read(w, "image@gold", shape)
        cluster.must("volume", "clone", "image@gold", "vm")
        cluster.must("volume", "uri", "vm", "--gateway", w.host.gateway)
        clone = w.guests["vm"] = Guest(w, "vm", shape, ["snapshot", "image@gold"], queues=0)
        wait_until(clone.is_up, "the clone to be read")
        w.complete("vm", [request(kind, n * MIB, BLOCK) for n, kind in enumerate(["write", "trim"] * 32)])
        before, flattening = fullest(w), w.spawn(cluster.run, "volume", "flatten", "vm")
        require(comes_true(lambda: fullest(w) > before + 0.15, 30), "the flattening takes no room")
        cluster.insist("volume", "flatten", "vm", "--cancel")
        w.wait_for(flattening, "a flattening that is called off")
        w.dwell(1)
        w.cut("--servers")
        cluster.start()
        cluster.wait_healthy()
        w.do("the clone to be read", clone.read_back)
        wait_until(lambda: fullest(w) < before + 0.05, "the room of a flattening that was called off", 60)
        remove_extra_volume(w, "vm")


@story_alone(light_load=True, rebuild_grace="5s")
def flatten_on_and_off(w):
    """A busy clone's flattening is begun and called off among cuts and snapshots. At last its parent is deleted."""
    cluster, shape, servers = w.cluster, Shape(32 * MIB), w.cluster.named("server")
    with extra_volume(w, "image", shape.size) as image:
        fill(w, image)
        snapshots.take(w, image.machine, "image@gold")
        snapshots.read(w, "image@gold", shape)
        cluster.must("volume", "clone", "image@gold", "vm")
        cluster.must("volume", "uri", "vm", "--gateway", w.host.gateway)
        clone = w.guests["vm"] = Guest(w, "vm", shape, ["snapshot", "image@gold"], queues=1, slowness=3)
        wait_until(clone.is_up, "the clone to be read")
        faults = [lambda: w.cut("--servers"), lambda: w.cut(any_server(w)), lambda: restart_gateway(w)]
        names = [f"vm@s{n}" for n in range(5)]
        with slowed(w, servers, 30_000):
            for name in names:
                snapshots.take(w, clone.machine, name)
                flattening = w.spawn(cluster.run, "volume", "flatten", "vm")
                time.sleep(0.3)
                w.dwell(1.5)
                for step in shuffled(w, [w.random.choice(faults), cluster.start, None]):
                    step() if step else w.spawn(cluster.run, "volume", "flatten", "vm", "--cancel")
                    w.dwell(0.5)
                cluster.start()
                w.wait_for(flattening, "a flattening to end", 3 * PATIENCE)
                w.reached["flattenings called off"] += bool(cluster.json("volume", "show", "vm")["parents"])
                snapshots.read(w, name, shape)
        cluster.insist("volume", "flatten", "vm")
    w.cut("--servers")
    cluster.start()
    for name in names:
        snapshots.read(w, name, shape)
    remove_extra_volume(w, "vm")


@story_alone()
def sparse_flattening(w):
    """A large clone of a sparse volume is flattened on slow drives, beside the guests. That may take long, but must end."""
    cluster, shape = w.cluster, Shape(4 * MIB, stride=1021)
    w.new_volume("image", shape.size * shape.stride, w.host)
    image = w.guests["image"] = Guest(w, "image", shape, ["blank"], queues=0)
    w.complete("image", [request("write", offset, BLOCK) for offset in range(0, shape.size, 2 * BLOCK)])
    snapshots.take(w, image.machine, "image@gold")
    snapshots.read(w, "image@gold", shape)
    cluster.must("volume", "clone", "image@gold", "vm")
    cluster.must("volume", "uri", "vm", "--gateway", w.host.gateway)
    clone = w.guests["vm"] = Guest(w, "vm", shape, ["snapshot", "image@gold"])
    wait_until(clone.is_up, "the clone to be read")
    with slowed(w, cluster.named("server"), 30_000):
        start, flattening = time.monotonic(), cluster.spawn("volume", "flatten", "vm")
        wait_until(lambda: flattening.poll() is not None, "a flattening on slow drives", 5 * PATIENCE)
        w.reached["seconds to flatten"] = round(time.monotonic() - start)
    if flattening.returncode:
        w.complain("service", f"a flattening failed: {flattening.stderr.read()}")
    remove_extra_volume(w, "image")
    remove_extra_volume(w, "vm")


@story_alone(light_load=True)
def largest_volume(w):
    """A guest's blocks lie all over 256 TiB. They go through snapshots, merges, a rollback, cuts and the loss of the map."""
    cluster, shape = w.cluster, Shape(4 * MIB, stride=(1 << 26) - 1)
    w.new_volume("huge", "256T", w.host)
    guest = w.guests["huge"] = Guest(w, "huge", shape, ["blank"])
    for n in range(3):
        wait_until(guest.is_up, "huge to boot")
        w.complete("huge", [request("write", offset, BLOCK) for offset in range(n * BLOCK, shape.size, 2 * BLOCK)])
        snapshots.take(w, guest.machine, f"huge@s{n}")
        snapshots.read(w, f"huge@s{n}", shape)
        w.cut("--servers") if n else w.cut_site()
        lose_and_rebuild_map(w) if n == 1 else cluster.start()
    w.stop_guest("huge")
    cluster.insist("snapshot", "rollback", "huge@s1", "--purge")
    cluster.insist("volume", "uri", "huge")
    w.guests["huge"] = Guest(w, "huge", shape, ["snapshot", "huge@s1"])
    for n in range(3):
        snapshots.read(w, f"huge@s{n}", shape)
        cluster.insist("snapshot", "delete", f"huge@s{n}", done=GONE)
    wait_until(lambda: not says(w, "Waiting for"), "the merges of a huge volume")
    remove_extra_volume(w, "huge")
    wait_until(lambda: not cluster.status()["purging_volumes"], "its space")
