"""Stories about what `status` says and advises, and about commands that must do what they claim."""

import re
import time

from cluster import GONE, PATIENCE, wait_until
from copy_stories import storm
from faults import (
    any_server,
    comes_true,
    damage,
    destroy,
    extra_volume,
    fill,
    holders,
    says,
    shuffled,
    story,
    story_alone,
)
from guest import Machine
from operator_stories import accept_loss
from record import BLOCK, ZEROS
from workload import DENSE, MIB, request, spread

REMEDIES = r"holdfast (map confirm|map rebuild|trust-survivor|accept-loss)"


@story
def eager_operator(w):
    """After a storm one server is blank. Once all is switched on, every advice is taken at once. It must lose nothing."""
    cluster = w.cluster

    def is_healthy():
        status = cluster.status()
        if all(drive["condition"] in ("up", "replaced") for drive in status["drives"]):
            for remedy in set(re.findall(REMEDIES, " ".join(problem["remedy"] for problem in status["problems"]))):
                w.reached[f"advice to {remedy}"] += 1
                cluster.note(f"advice: {status['problems']}")
                flags = {"map confirm": [], "map rebuild": ["--yes"]}.get(remedy, ["--all", "--yes"])
                cluster.run(*remedy.split(), *flags)
        return status["healthy"]

    def ending():
        w.cut_site() if w.chance() else w.cut("--servers")
        destroy(w, any_server(w))
        w.spawn(cluster.start)
        comes_true(is_healthy, 20)

    storm(w, ending)


@story_alone(light_load=True, servers=1)
def status_in_trouble(w):
    """It names the volumes of stalled groups, and answers while one manager runs without etcd."""
    cluster = w.cluster
    w.cut(*shuffled(w, cluster.named("server"))[:2])
    wait_until(lambda: all(says(w, volume) for volume in w.guests), "status to name the stalled volumes")
    cluster.kill(*cluster.named("etcd"), *shuffled(w, cluster.named("manager"))[:2])
    for _ in range(2):
        for _ in range(4):
            time.sleep(2)
            if (result := cluster.run("status")).returncode or "Healthy." in result.stdout:
                w.complain("commands", f"without etcd, status says: {result.stdout}{result.stderr}")
        cluster.kill(*cluster.named("manager"))
        cluster.start("manager1")


@story_alone(light_load=True)
def pending_snapshot(w):
    """A snapshot waits for a dead gateway. `status` must name it, and it can be deleted meanwhile."""
    cluster, host = w.cluster, w.other_hosts[0]
    w.new_volume("waiting", DENSE.size, host)
    cluster.kill(host.gateway)
    for name in ("waiting@kept", "waiting@dropped"):
        cluster.run("snapshot", "create", name, "--timeout", "2s")
    cluster.must("snapshot", "delete", "waiting@dropped")
    wait_until(lambda: says(w, "waiting@kept"), "status to name a pending snapshot")
    cluster.start()
    wait_until(lambda: [s["state"] for s in cluster.json("snapshot", "list")] == ["ready"], "the snapshot")
    cluster.insist("volume", "delete", "--purge", "waiting", "--with-snapshots", done=GONE)


@story_alone(light_load=True, servers=1)
def flatten_past_a_lost_block(w):
    """A snapshot's block rots on every drive, and `status` names it. A clone that has rewritten it can be flattened."""
    cluster = w.cluster
    with extra_volume(w, "image", DENSE.size) as image:
        lost = fill(w, image)[5]
        cluster.must("snapshot", "create", "image@gold")
        cluster.must("volume", "clone", "image@gold", "vm")
        fill(w, image)
        w.cut("--servers")
        damage(w, [place for places in holders(w, lost).values() for place in places])
        cluster.start()
        cluster.wait_healthy()
        cluster.run("scrub", "--wait")
        is_named = lambda: any(block["offset_bytes"] == lost.offset for block in cluster.status()["lost_blocks"])
        wait_until(is_named, "status to name a lost block")
        cluster.insist("snapshot", "delete", "image@gold", done=GONE)
        cluster.insist("volume", "uri", "vm")
        with Machine(w, w.host, "vm") as clone, clone.queue() as queue:
            w.do("a lost block to be rewritten", queue.submit, [request("write", lost.offset, BLOCK, fua=True)])
            images = []
            w.do("a clone to be read", lambda: images.append(clone.image()))
            cluster.spawn("volume", "flatten", "vm")
            wait_until(lambda: not cluster.json("volume", "show", "vm")["parents"], "a flattening to end")
            is_kept = lambda: any(it["name"] == "image@gold" for it in cluster.json("trash", "list"))
            wait_until(lambda: not is_kept(), "a deleted parent to go with its last clone")
            w.do("a flattened clone to be read", lambda: images.append(clone.image()))
        if None in images[0] or images[0] != images[1]:
            w.complain("snapshots", "a clone cannot be read, or was changed by its flattening")
        cluster.insist("volume", "delete", "--purge", "vm", done=GONE)


@story_alone(light_load=True)
def growth_after_a_loss(w):
    """What a volume gains after an accepted loss was never written, so it reads as zeros."""
    cluster, size = w.cluster, 64 * MIB
    w.new_volume("grown", size, w.host)
    with Machine(w, w.host, "grown") as machine, machine.queue() as queue:
        w.do("a write", queue.submit, [write := request("write", 0, BLOCK, fua=True)])
    accept_loss(w, list(holders(w, write)))
    if "grown" not in cluster.status()["damaged"]["volumes"]:
        w.complain("commands", "status does not name a volume that has lost data")
    cluster.insist("volume", "resize", "grown", "--size", 2 * size)
    time.sleep(3)
    with Machine(w, w.host, "grown") as machine, machine.queue() as queue:
        w.do("a grown volume to be read", queue.submit, reads := spread("read", 2 * size))
    old, new = reads[: len(reads) // 2], reads[len(reads) // 2 :]
    if all(read.succeeded for read in old):
        w.complain("errors", "a volume that lost data reads without an error")
    if any(read.values != [ZEROS] for read in new):
        w.complain("isolation", "what a volume gained after an accepted loss is not zeros")
    cluster.insist("volume", "delete", "--purge", "grown", done=GONE)


@story_alone(light_load=True, racks=6, drive_size="64M")
def removed_rack(w):
    """A rack is retired and switched off. When two others go dark, it must not count as a third."""
    cluster = w.cluster
    cluster.must("remove", "--rack", "rack6", "--timeout", f"{PATIENCE}s")
    cluster.must("local", "stop", *cluster.named("server", "rack6"))
    w.cut(*cluster.named("server", "rack4"), *cluster.named("server", "rack5"))
    w.expect_service("with two dark racks")


@story_alone(light_load=True, racks=4, drive_size="64M")
def notices(w):
    """Drains and maintenance have the effect that they claim, or fail."""
    cluster = w.cluster

    def expect_in_service(*command):
        if not cluster.run(*command, "--server", "server2").returncode:
            duties = {drive["duty"] for drive in cluster.status()["drives"] if drive["server"] == "server2"}
            if duties & {"maintenance", "draining"}:
                w.complain("commands", f"{' '.join(command)} succeeded, and left the server's duty at {duties}")

    cluster.must("maintenance", "start", "--rack", "rack2")
    expect_in_service("maintenance", "end")
    cluster.must("maintenance", "end", "--rack", "rack2")
    cluster.must("drain", "--rack", "rack2")
    expect_in_service("drain", "--cancel")
    cluster.must("drain", "--rack", "rack2", "--cancel")
    cluster.wait_healthy()
    cluster.must("maintenance", "start", "--server", "server1", "--for", "1day")
    cluster.must("local", "stop", "server1")
    cluster.must("remove", "--server", "server1", "--timeout", f"{PATIENCE}s")
