"""Stories about what must be refused, and about commands that must not claim more than is true."""

import os
import re
import subprocess
import time
from pathlib import Path

import snapshots
from cluster import GONE, PATIENCE, QUICKLY, wait_until
from copy_stories import loop_device
from faults import (
    any_server,
    by_hand,
    comes_true,
    copy_etcd,
    destroy,
    extra_volume,
    fill,
    frozen,
    holders,
    insist_on_rebuild,
    lose_and_rebuild_map,
    require,
    says,
    shuffled,
    story,
    story_alone,
)
from guest import Machine
from ownership_stories import boot, boot_after, either_frontend, finish, is_let_in, new_machine, run
from record import BLOCK, SECTOR, ZEROS
from vhost_client import AVAILABLE, DESCRIPTORS, FIRST_SLOT
from workload import DENSE, MIB, cover, request, spread


def expect_failure(w, promise, why, *command):
    if not (result := w.cluster.run(*command)).returncode:
        w.complain(promise, f"`{' '.join(map(str, command))}` succeeded although {why}")
    return result


def send(w, volume, *batches):
    """As a tool would, and with nothing recorded. Returns the requests."""
    w.cluster.insist("volume", "uri", volume)
    with Machine(w, w.host, volume, program="tool") as tool, tool.queue() as queue:
        for batch in batches:
            w.do(f"a tool's {batch[0].kind} of {volume}", queue.submit, batch)
    return [r for batch in batches for r in batch]


@story
def rollback_in_use(w):
    """A rollback is refused under an idle QEMU, even across its gateway's restart."""
    machine = new_machine(w, w.random.choice(w.other_hosts), frontend=either_frontend(w))
    snapshots.take(w, machine, name := f"{machine.volume}@blank")
    run(w, machine, *cover("write", DENSE.size))
    for _ in range(2):
        expect_failure(w, "ownership", "a guest has the volume", "snapshot", "rollback", name, *QUICKLY)
        w.cluster.kill(machine.host.gateway)
        w.cluster.start()
    finish(w, machine)


@story
def second_guest(w):
    """A guest is booted on another host while the first runs. It must be refused or get errors, and the first none."""
    here, there = shuffled(w, w.other_hosts)
    first = new_machine(w, here, frontend=either_frontend(w))
    first.load()
    w.cluster.insist("volume", "uri", first.volume, "--gateway", there.gateway)
    for program in ("qemu", "tool"):
        if w.chance():
            w.cluster.kill(w.random.choice([here, there]).gateway)
            w.cluster.start()
        writes = spread("write", DENSE.size)
        with Machine(w, there, first.volume, program=program) as second:
            if is_let_in(w, second):
                with second.queue() as queue:
                    w.do("a second guest to be refused", queue.submit, writes)
        if any(write.succeeded for write in writes):
            w.complain("ownership", f"a {program} wrote to {first.volume} beside its guest")
    finish(w, first)


@story
def snapshot_and_takeover(w):
    """A snapshot waits for a frozen gateway, and the volume is taken by force. It must have every flushed write."""
    cluster, (here, there) = w.cluster, shuffled(w, w.other_hosts)
    old = new_machine(w, here, frontend=either_frontend(w))
    run(w, old, *cover("write", DENSE.size))
    old.load()
    w.dwell(1)
    with frozen(w, here.gateway):
        taking = w.spawn(snapshots.take, w, old, name := f"{old.volume}@taken")
        wait_until(lambda: cluster.json("volume", "show", old.volume)["snapshots"], "a pending snapshot")
        old.boot.deposed = time.monotonic()
        cluster.insist("volume", "attach", old.volume, "--force", "--gateway", there.gateway)
        w.wait_for(taking, "a snapshot of a volume that was taken by force")
        w.record.snapshots[name].host_survived = False
        snapshots.read(w, name, DENSE)
        new = boot_after(w, old, there)
    time.sleep(1)
    old.end()
    snapshots.read(w, name, DENSE)
    finish(w, new)


@story_alone(light_load=True, servers=1)
def confirm_an_old_map(w):
    """etcd is restored while a server that knows better runs. `map confirm` must not overrule it."""
    cluster, restore = w.cluster, copy_etcd(w)
    with extra_volume(w, "later", DENSE.size) as guest:
        fill(w, guest)
        time.sleep(2)
        w.cut(*cluster.named("server"), *cluster.named("manager"), *["gateway1"] * w.chance())
        restore()
        w.spawn(cluster.start, *cluster.named("etcd"), *cluster.named("manager"), any_server(w))
        wait_until(lambda: says(w, "gone backwards"), "an old map to be noticed")
        for _ in range(4):
            expect_failure(w, "commands", "a running drive has seen a later map", "map", "confirm")
            time.sleep(2)
        cluster.start()
        insist_on_rebuild(w)


@story_alone(light_load=True, racks=5, servers=1, set=["manager.urgent-grace=10m"], ends_stalled=True)
def accepted_loss(w):
    """Every drive of a group is destroyed. Only `accept-loss` restarts it, and says truly who loses what."""
    cluster, size = w.cluster, 48 * MIB
    cluster.must("balancer", "pause")
    for volume in list(w.guests):  # Errors are fair here, so nothing is recorded.
        w.stop_guest(volume)
    w.new_volume("v", size, w.host)
    *writes, _ = send(w, "v", *cover("write", size))
    cluster.must("snapshot", "create", "v@s")
    cluster.must("volume", "clone", "v@s", "child")
    group = f"g{cluster.json('volume', 'show', 'v')['groups'][0]}"
    expect_failure(w, "commands", "the group is healthy", "accept-loss", group, "--yes")
    dead = list(holders(w, writes[0]))
    w.cut("--servers")
    destroy(w, *dead)
    cluster.start()
    wait_until(lambda: cluster.run("map", "confirm") and says(w, "accept-loss"), "the advice to accept a loss")
    expect_failure(w, "commands", "the group has no copy", "trust-survivor", group, "--yes")
    stalled = lambda: cluster.status()["groups"]["not_serving"]
    plan = cluster.run("accept-loss", "--all")
    if unnamed := {"v", "v@s", "child"} - set(re.findall(r"[\w@]+", plan.stdout + plan.stderr)):
        w.complain("commands", f"accept-loss does not name {unnamed}: {plan.stdout}{plan.stderr}")
    if comes_true(lambda: not stalled(), 3):
        w.complain("commands", "a group with no copy serves, although nobody has said --yes")
    wait_until(lambda: cluster.run("accept-loss", "--all", "--yes") and not stalled(), "service after accept-loss")

    def check(when):
        for volume in ("v", "v@s", "child"):
            reads = send(w, volume, spread("read", size, within=0))
            if reads[0].succeeded or any(r.succeeded and r.values != [x.id] for r, x in zip(reads, writes)):
                w.complain("errors", f"{when}, {volume} reads as {[r.values for r in reads]}")
            w.reached["blocks that outlived a loss"] += sum(read.succeeded for read in reads)

    check("after an accepted loss")
    cluster.insist("volume", "flatten", "child")
    w.cut("--servers")
    lose_and_rebuild_map(w)
    check("after a flattening and a rebuild of the map")
    write, read = send(w, "v", [request("write", 0, BLOCK, fua=True)], [request("read", 0, BLOCK)])
    if read.values != [write.id]:
        w.complain("errors", "rewriting a lost block does not cure it")


@story
def waits_that_must_fail(w):
    """With a server, a manager or a member of etcd down, the commands that vouch for them must not succeed."""
    cluster = w.cluster
    for role in ("manager", "etcd"):
        cluster.must("wait", "control-plane", "--timeout", f"{PATIENCE}s")
        name = w.random.choice(cluster.named(role))
        cluster.kill(name)
        expect_failure(w, "commands", f"{name} is down", "wait", "control-plane", "--timeout", "3s")
        with extra_volume(w, w.new_name("v"), DENSE.size) as guest:  # Its loss has no other effect.
            fill(w, guest)
        cluster.start()


@story_alone(light_load=True, servers=1, rebuild_grace="2s")
def no_third_rack(w):
    """A rack is lost, and the others have spare servers. No copy may go there, and nothing may say that all is well."""
    cluster, (dark, *lit) = w.cluster, shuffled(w, w.cluster.racks)
    for rack in lit:
        cluster.must("local", "add", "--rack", rack)
    cluster.read_layout()
    cluster.must("wait", "balanced", "--timeout", f"{PATIENCE}s")
    cluster.must("balancer", "pause")
    w.cut(*cluster.named("server", dark))
    expect_failure(w, "commands", f"{dark} is dark", "wait", "healthy", "--timeout", "15s")
    expect_failure(w, "commands", f"{dark} is dark", "scrub", "--wait")
    status = cluster.status()
    for rack in lit:
        if sum(drive["groups"] for drive in status["drives"] if drive["rack"] == rack) > status["groups"]["total"]:
            w.complain("service", f"{rack} has two copies of some group")


@story_alone(light_load=True, servers=1)
def guests_without_managers(w):
    """Attached volumes go on while there is no manager and no etcd, for longer than any lease."""
    cluster = w.cluster
    with extra_volume(w, "image", DENSE.size) as image:
        fill(w, image)
        snapshots.take(w, image.machine, "image@s")
        snapshots.read(w, "image@s", DENSE)
        cluster.must("volume", "clone", "image@s", "vm")
        cluster.insist("volume", "uri", "vm")
        clone = boot(w, w.host, "vm", ["snapshot", "image@s"])
        cluster.kill(*cluster.named("manager"), *cluster.named("etcd"))
        for _ in range(3):
            time.sleep(12)
            run(w, clone, spread("read", DENSE.size), spread("write", DENSE.size, within=0), [request("flush")])
            fill(w, image)
        cluster.start()
        finish(w, clone)


@story_alone(light_load=True, servers=1, unshare=True)
def foreign_drives(w):
    """A server is given another cluster's drive, one of another format, and one with a file system. It must change none."""
    cluster, folder = w.cluster, w.cluster.folder.parent
    drives = [folder / f"{name}.img" for name in ("foreign", "newer", "used")]
    for drive in drives:
        with open(drive, "wb") as blank:
            blank.truncate(64 * MIB)
    cluster.must("init", "--dir", folder / "other", "--manager", "127.0.0.9")
    cluster.must("--cluster", folder / "other/cluster.toml", "drive", "format", drives[0])
    cluster.must("drive", "format", drives[1])
    data = drives[1].read_bytes()  # crates/core/store/README.md: the version follows each superblock's first word.
    drives[1].write_bytes(data.replace(data[:12], data[:8] + (1000).to_bytes(4, "little")))
    with open(drives[2], "r+b") as file:
        os.pwrite(file.fileno(), b"\x53\xef", 1080)  # Where ext4 has its magic number
    before = [drive.read_bytes() for drive in drives]
    place = "--name", "stranger", "--rack", "rack1", "--listen", "127.0.0.1:7100", "--poll", "0s"
    with by_hand(w, "server", *place, *[word for drive in drives for word in ("--drive", drive)]):
        time.sleep(15)
        if any(d["server"] == "stranger" and d["condition"] == "up" for d in cluster.status()["drives"]):
            w.complain("trust", "a drive that is not this cluster's is in use")
    if changed := [drive.name for drive, old in zip(drives, before) if drive.read_bytes() != old]:
        w.complain("trust", f"a server wrote to {changed}")


@story_alone(light_load=True, unshare=True)
def straddled_sectors(w):
    """A server is given blank devices on which one physical sector would hold parts of two blocks. It must write to none.

    No loop device has large sectors, so in the check's private mounts a file stands in for what the kernel says of one.
    """
    cluster, folder = w.cluster, w.cluster.folder.parent
    files = [folder / f"{name}.img" for name in ("sound", "large", "shifted")]
    for file in files:
        with open(file, "wb") as blank:
            blank.truncate(128 * MIB)
    with loop_device(files[0]) as sound, loop_device(files[1]) as large, loop_device(files[2], "--partscan") as whole:
        (size := folder / "size").write_text("16384\n")
        subprocess.run(["mount", "--bind", size, f"/sys/block/{Path(large).name}/queue/physical_block_size"], check=True)
        require(not subprocess.run(["addpart", whole, "1", "63", "200000"]).returncode, "no partition can be made")
        require(comes_true(lambda: os.path.exists(f"{whole}p1"), 5), "the partition has no device file")
        drives = [sound, large, f"{whole}p1"]
        for drive in drives[1:]:
            expect_failure(w, "trust", "its blocks straddle sectors", "drive", "format", drive)
        cluster.must("drive", "format", sound)

        def taken():
            return [d["slot"] for d in cluster.status()["drives"] if d["server"] == "stranger" and d["condition"] == "up"]

        cluster.must("balancer", "pause")
        place = "--name", "stranger", "--rack", "rack1", "--listen", "127.0.0.1:7100", "--poll", "0s"
        with by_hand(w, "server", *place, *[word for drive in drives for word in ("--drive", drive)]):
            wait_until(taken, "the sound device to be taken")
            time.sleep(3)
            if taken() != [sound] or any(file.read_bytes().strip(b"\0") for file in files[1:]):
                w.complain("trust", "a server uses a device whose blocks straddle sectors")
            cluster.must("remove", "--server", "stranger", "--timeout", f"{PATIENCE}s")


@story_alone(light_load=True)
def images(w):
    """An import reads only the file that it is given, and an export that is cut off leaves no file."""
    cluster, folder = w.cluster, w.cluster.folder.parent
    (secret := folder / "secret").write_bytes(b"secret!!" * (MIB // 8))
    for name, options in {
        "backed": ["-b", secret, "-F", "raw"],
        "external": ["-o", f"data_file={folder / 'data'},data_file_raw=on"],
    }.items():
        file = folder / f"{name}.qcow2"
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", *options, file, "1M"], check=True)
        expect_failure(w, "trust", "it names another file", "volume", "import", file, name)
    (folder / "backed.qcow2").rename(file := folder / "disguised.raw")
    cluster.must("volume", "import", file, "disguised")
    cluster.must("volume", "export", "disguised", copy := folder / "copy.raw")
    if b"secret!!" in copy.read_bytes() or not copy.read_bytes().startswith(file.read_bytes()):
        w.complain("trust", "a raw image was imported as what its contents claim")
    cluster.insist("volume", "delete", "--purge", "disguised", done=GONE)
    with extra_volume(w, "v", 64 * MIB) as guest:
        fill(w, guest)
        cluster.must("snapshot", "create", "v@s")
        cluster.insist("volume", "uri", "v@s")
        with frozen(w, *cluster.named("server")):
            exporting = cluster.spawn("volume", "export", "v@s", file := folder / "cut-off.raw")
            if comes_true(file.exists, 3):
                w.complain("commands", "an export's file appeared before it was complete")
        exporting.wait()


@story
def bad_rings(w):
    """A guest puts nonsense in its rings, and scribbles on them. Only its own volume may suffer."""
    volume = w.new_name("v")
    w.new_volume(volume, DENSE.size, w.host)
    with Machine(w, w.host, volume) as hostile:
        bad = [request(kind, DENSE.size - SECTOR, BLOCK) for kind in ("read", "write", "trim", "zero")]
        w.do("bad requests in a ring", hostile.ring().submit, [*bad, good := request("read", 0, BLOCK)])
        if any(r.succeeded for r in bad) or good.values != [ZEROS]:
            w.complain("trust", "a request beyond the disk did not fail alone")
        for index in range(1, 9):
            queue = hostile.ring(index)
            w.do("a ring to start", queue.submit, [request("flush")])
            for _ in range(200):
                if queue.ring.has_room():
                    queue.ring.offer(0, w.random.choice(["read", "write"]), 0, BLOCK, bytes(BLOCK))
                at = w.random.choice([DESCRIPTORS, AVAILABLE, FIRST_SLOT]) + w.random.randrange(256)
                queue.ring.memory[at] = w.random.randrange(256)
                os.eventfd_write(queue.ring.kick, 1)
            w.expect_service("beside a guest that scribbles on its rings")
            queue.close()
    w.cluster.insist("volume", "delete", "--purge", volume, "--force", done=GONE)


@story_alone(light_load=True, servers=1)
def twice_its_size(w):
    """A volume that has had many snapshots takes at most twice its size once they are gone."""
    cluster, size = w.cluster, 24 * MIB
    used = lambda: max(drive["used_bytes"] for drive in cluster.status()["drives"])
    w.stop_guest("steady")
    cluster.must("volume", "delete", "--purge", "steady")
    with extra_volume(w, "v", size) as guest:
        for n in range(6):
            fill(w, guest)
            cluster.must("snapshot", "create", f"v@s{n}")
        for n in shuffled(w, range(6)):
            cluster.insist("snapshot", "delete", f"v@s{n}", done=GONE)
            fill(w, guest)
            if w.chance(0.3):
                w.cut("--servers")
                cluster.start()
        wait_until(lambda: used() < 2 * size + 2 * MIB, "the space of deleted snapshots")
    wait_until(lambda: used() < 2 * MIB, "the space of a deleted volume")
