"""Stories in which a copy goes dark with writes that are never sent again, while everything else goes on.

Those with a `ColdTenant` draw what happens before, during and after that, so give them many seeds. Those with a `ColdGroup` always take the same steps.
"""

import itertools
import os
import re
import time
from pathlib import Path
from signal import SIGKILL, SIGSTOP

from cluster import GONE, PATIENCE, wait_until
from copy_stories import read_from_old_copy_and_witnesses
from faults import (
    any_server,
    comes_true,
    damage,
    destroy,
    destroy_two_racks,
    erase_etcd,
    extra_volume,
    faulty,
    fill,
    find_blocks,
    frozen,
    holders,
    insist_on_rebuild,
    lose_and_rebuild_map,
    obey_until_served,
    require,
    restart_gateway,
    says,
    set_faults,
    shuffled,
    slowed,
    start_all_but,
    story_alone,
)
from record import BLOCK, SECTOR, contents
from space_stories import fullest, overfill
from tenant import Tenant
from workload import MIB, Shape, cover, request, spread


class ColdTenant(Tenant):
    """It does only what the story asks."""

    def __init__(self, w, size):
        super().__init__(w, "t", Shape(size), most_snapshots=None, queues=0)
        w.tenants.append(self)
        self.writes = cover("write", size * 3 // 4)
        self.complete(self.guests["t"], *self.writes)

    def complete(self, guest, *batches):
        wait_until(guest.is_up, f"{guest.volume} to boot")
        self.world.do(f"{guest.volume}'s requests", lambda: [guest.submit(batch) for batch in batches])

    def changes(self, share):
        """Of all kinds and sizes, to a share of the objects. They keep to a few blocks of each, and so meet."""
        draw, batch = self.random, []
        for start in [start for start in range(0, self.shape.size - MIB, MIB) if draw.random() < share]:
            near = start + draw.randrange(4) * BLOCK
            places = [(near, BLOCK)] * 6 + [(near, 3 * BLOCK), (near + SECTOR, SECTOR), (start + MIB - BLOCK, 2 * BLOCK)]
            kind = draw.choice(["write", "write", "write", "trim", "zero"])
            batch.append(request(kind, *draw.choice(places + [(start, MIB)] * (1 if kind == "write" else 4))))
        return batch

    def write(self):
        for guest in self.guests.values():
            self.complete(guest, self.changes(0.3), [request("flush")])

    def act(self, *others):
        deletes = [self.delete_snapshot] * 3 * any(name != self.parent for name in self.snapshots)
        action = self.random.choice([*[self.write, self.take_snapshot] * 3, self.roll_back, *deletes, *others])
        self.cluster.note(f"ACTION {action.__name__}")
        self.world.reached[action.__name__] += 1
        action()

    def read_everything(self):
        for guest in self.guests.values():
            wait_until(guest.is_up, f"{guest.volume} to boot")
            guest.read_back()
        for name in self.snapshots:
            self.read_snapshot(name)


def cut_off(w, tenant, reached, dark, bystanders=()):
    """Writes reach only some servers. Returns when all but `dark` serve again.

    A snapshot may have been half taken, or half merged. `bystanders` are more writes, to the volume of that name.
    """
    cluster, others = w.cluster, [server for server in w.cluster.named("server") if server not in reached]
    guests, commands = list(tenant.guests.values()), []
    for guest in guests:
        wait_until(guest.is_up, f"{guest.volume} to boot")
    if w.chance():
        set_faults(w, others, delay_micros=w.random.choice([0, 20_000, 60_000]))
        if (spare := [name for name in tenant.snapshots if name != tenant.parent]) and w.chance(0.6):
            tenant.snapshots.remove(name := w.random.choice(spare))
            commands.append(w.spawn(lambda: cluster.insist("snapshot", "delete", name, done=GONE)))
        else:
            commands.append(w.spawn(tenant.take_snapshot))
        w.dwell(1.5)
    with frozen(w, *cluster.named("manager")):  # So that no group drops a copy first.
        set_faults(w, others, delay_micros=5_000_000)
        time.sleep(0.1)
        for guest in guests * w.random.randint(1, 2):
            w.spawn(guest.machine.submit, tenant.changes(1))
        if bystanders:
            w.send("bystander", bystanders)
        time.sleep(0.9)
        w.cut_site() if w.chance() else w.cut("gateway1", *cluster.named("server"))
        set_faults(w, others)
        w.reached["cut-off writes seen on one drive alone"] += sum(list(holders(w, it)) == [dark] for it in bystanders)
    start_all_but(w, dark)
    w.expect_service(f"without {dark}")
    for command in commands:
        w.wait_for(command, "a command that a cut interrupted", 3 * PATIENCE)
    for guest in guests:
        wait_until(guest.is_up, f"{guest.volume} to boot")


def medley(w, may_fill=False):
    cluster, tenant, drained = w.cluster, ColdTenant(w, 24 * MIB), set()
    w.stop_guest("steady")
    cluster.must("volume", "delete", "--purge", "steady")
    cluster.must("balancer", "pause")
    # The tenant's snapshots and rewrites often leave nothing that is needed beneath its cut-off writes. This volume has neither.
    fill(w, w.new_guest("bystander", Shape(12 * MIB), queues=0))
    dark, *dead = shuffled(w, list(holders(w, tenant.writes[0][0])))
    require(len(dead) == 2, "the first block is not on three servers")

    def drain():
        drained.add(server := w.random.choice([dark, *dead, any_server(w)]))
        cluster.run("drain", "--server", server)
        w.dwell(2)

    def cut_servers():
        w.cut("--servers")
        start_all_but(w, dark)
        w.expect_service(f"after a cut, without {dark}")

    def kill_gateway():
        restart_gateway(w)

    def return_briefly():
        set_faults(w, [dark], delay_micros=w.random.choice([0, 50_000, 200_000]))
        w.spawn(cluster.start, dark).join()
        w.dwell(2)
        w.cut(dark)
        set_faults(w, [dark])

    def fill_drives():
        overfill(w)
        if w.chance():
            tenant.act()
        make_room()

    def make_room():
        cluster.insist("volume", "delete", "--purge", "filler", "--force", done=GONE)
        wait_until(lambda: not cluster.status()["purging_volumes"] or fullest(w) < 0.8, "the filler's room")

    for _ in range(w.random.randint(2, 8)):
        tenant.act(tenant.change_second, tenant.change_second)
    if w.chance(0.3):
        drain()
    if is_full := may_fill and w.chance():
        overfill(w)
        tenant.complete(tenant.guests["t"], [request("trim", 16 * MIB, w.random.choice([BLOCK, MIB]))], [request("flush")])
    cut_off(w, tenant, [dark], dark, spread("write", 12 * MIB))
    if is_full:
        make_room()
    faults = [drain, cut_servers, kill_gateway, return_briefly, *[fill_drives] * 3 * may_fill]
    for _ in range(w.random.randint(1, 8)):
        tenant.act(tenant.change_second, tenant.change_second, *faults)
    if w.chance(0.3):  # The old copy catches up, wholly or in part.
        cluster.start()
        cluster.wait_healthy() if w.chance() else w.dwell(1)
    time.sleep(3)
    if comes_true(lambda: not says(w, "no witness"), 10):
        w.reached["deaths of two drives"] += 1
        destroy(w, *dead)
    cluster.start()
    obey_until_served(w, "trust-survivor", or_confirm=True)
    w.do("every volume and snapshot to be read", tenant.read_everything)
    for server in drained:
        cluster.run("drain", "--server", server, "--cancel")
    for _ in range(3):
        tenant.act()
    if w.chance(0.3):
        lose_and_rebuild_map(w)
    cluster.wait_healthy()
    cluster.must("scrub", "--wait")
    w.do("every volume and snapshot to be read", tenant.read_everything)


@story_alone(light_load=True)
def cut_off_medley(w):
    """Snapshots, merges, rollbacks, clones and drains follow. Then the drives of two other servers are destroyed."""
    medley(w)


@story_alone(light_load=True, drive_size="128M")
def cut_off_medley_on_full_drives(w):
    """The same, but the drives also fill up, before or while that copy is dark."""
    with w.during(w.record.full_drives):
        medley(w, may_fill=True)


@story_alone(light_load=True)
def cut_offs_in_turn(w):
    """Writes are cut off again and again, on any drives, also while an earlier victim catches up or has a witness.

    At last the cluster is called healthy, so two whole racks can be destroyed.
    """
    cluster, tenant, servers = w.cluster, ColdTenant(w, 24 * MIB), w.cluster.named("server")
    for _ in range(w.random.randint(3, 5)):
        reached = shuffled(w, servers)[: w.random.randint(1, len(servers) // 2)]
        cut_off(w, tenant, reached, w.random.choice([reached[0], reached[0], any_server(w)]))
        for _ in range(w.random.randint(0, 4)):
            tenant.act(tenant.change_second, tenant.change_second)
        if w.chance():
            set_faults(w, servers, delay_micros=w.random.choice([0, 50_000]))
            cluster.start()
            w.dwell(1)
    set_faults(w, servers)
    cluster.start()
    cluster.wait_healthy()
    cluster.must("scrub", "--wait")  # It compares the copies.
    destroy_two_racks(w)
    w.do("every volume and snapshot to be read", tenant.read_everything)


@story_alone(light_load=True)
def standbys_hang_before_a_cut(w):
    """A rack's drives and one more hang, a second before the power goes. That one's neighbour does not return.

    Some group loses a copy and both its standbys, although a fourth drive is fit. The managers pause meanwhile.
    """
    cluster, tenant = w.cluster, ColdTenant(w, 24 * MIB)
    for hung, half in itertools.permutations(cluster.racks, 2):
        neighbour, dead = shuffled(w, cluster.named("server", half))
        hanging = [*cluster.named("server", hung), neighbour]
        cut_off(w, tenant, [server for server in cluster.named("server") if server not in hanging], dead)
        cluster.start()
        cluster.wait_healthy()


class ColdGroup:
    """One group of a cold volume, which nothing else writes. Each step looks on the drives for the state that it is to reach."""

    OPTIONS = dict(light_load=True, racks=5, servers=1, set=["manager.urgent-grace=10m"], ends_stalled=True)

    def __init__(self, w, size=96 * MIB):
        self.w, self.servers, cluster = w, w.cluster.named("server"), w.cluster
        cluster.must("balancer", "pause")
        w.stop_guest("steady")
        self.guest = w.new_guest("cold", Shape(size), queues=0)
        self.objects = range(0, size, len(cluster.json("volume", "show", "cold")["groups"]) * MIB)
        self.copies = shuffled(w, self.save(self.objects))
        require(len(self.copies) == 3, f"the group is on {self.copies}")

    def save(self, offsets, length=MIB):
        """Returns the servers that have taken the first of these writes."""
        wait_until(self.guest.is_up, "the guest to boot")
        self.saved = [request("write", offset, length, fua=True) for offset in offsets]
        self.w.complete("cold", self.saved)
        return list(holders(self.w, self.saved[0]))

    def witness(self, counted, offsets, length=MIB):
        found = [server for server in self.save(offsets, length) if server not in counted]
        require(len(found) == 1, f"the group's witnesses are {found}")
        return found[0]

    def cut_off(self, server, offsets):
        """Writes can reach only that server's drive, and then all power goes. Returns how many of the first eight did."""
        w, writes = self.w, [request("write", offset, BLOCK) for offset in offsets]
        others = [other for other in self.servers if other != server]
        with frozen(w, *w.cluster.named("manager")), slowed(w, others, 60_000_000):  # So that no group drops a copy first.
            time.sleep(0.1)
            w.send("cold", writes)
            time.sleep(0.9)
            w.cut("gateway1", *others)
            time.sleep(0.5)  # For it to make them durable.
            w.cut(server)
        alone = sum(list(holders(w, write)) == [server] for write in writes[:8])
        w.reached["cut-off writes seen on one drive alone"] += alone
        return alone

    def generation(self, server):
        (drive,) = self.w.cluster.drives(server)
        with open(drive, "rb") as file:  # crates/core/store/README.md has the superblock's fields.
            return max(int.from_bytes(os.pread(file.fileno(), 8, slot * BLOCK + 140), "little") for slot in (0, 1))

    def checkpoint_alone(self, server):
        """A start that finds changes in the journal ends in a checkpoint. No other server can say what is settled."""
        before = self.generation(server)
        self.w.spawn(self.w.cluster.start, server)
        require(comes_true(lambda: self.generation(server) > before + 1, 20), f"{server} took no checkpoint")
        self.w.cut(server)

    def go_on_without(self, *dark):
        """The next guest reads the whole volume as it boots, so no cut-off write may appear after this."""
        start_all_but(self.w, *dark)
        wait_until(self.guest.is_up, f"the guest to boot without {dark}")

    def lose(self, *counted):
        destroy(self.w, *counted)
        read_from_old_copy_and_witnesses(self.w, self.objects)


@story_alone(**ColdGroup.OPTIONS)
def cut_off_write_and_a_checkpoint(w):
    """A copy takes a checkpoint with cut-off writes, and loses power again. The other two are later destroyed."""
    group = ColdGroup(w)
    dark, *counted = group.copies
    require(group.cut_off(dark, group.objects), f"no cut-off write is on {dark} alone")
    group.checkpoint_alone(dark)
    group.go_on_without(dark)
    group.witness(counted, [BLOCK], BLOCK)
    group.lose(*counted)


@story_alone(**ColdGroup.OPTIONS)
def cut_off_write_in_a_catch_up(w):
    """Writes are cut off while an old copy catches up. It must not take them, since it could not take them back."""
    cluster, group = w.cluster, ColdGroup(w, 384 * MIB)
    late, *counted = group.copies
    stale = group.objects[1::2]
    w.cut(late)
    group.witness(counted, stale)

    def caught_up():
        counters = next(drive["counters"] for drive in cluster.status()["drives"] if drive["server"] == late)
        return counters["caught_up_blocks"] if counters else 0

    set_faults(w, [server for server in group.servers if server != late], delay_micros=200_000)
    w.spawn(cluster.start)
    require(comes_true(lambda: caught_up() > 256, 60), f"{late} does not catch up")
    require(caught_up() < len(stale) * 128, f"{late} caught up too soon")
    group.cut_off(late, group.objects[::-1])
    group.go_on_without(late)
    group.witness(counted, [BLOCK], BLOCK)
    group.lose(*counted)


@story_alone(**ColdGroup.OPTIONS)
def cut_off_write_on_a_witness(w):
    """A witness goes dark with cut-off writes. Both counted copies die before the next witness has the blocks beneath."""
    group = ColdGroup(w, 384 * MIB)
    out, *counted = group.copies
    w.cut(out)
    first = group.witness(counted, group.objects)
    beneath, (second,) = group.saved, [server for server in group.servers if server not in (*group.copies, first)]
    time.sleep(3)  # Once they are settled, the next witness's first delta leaves them out.
    require(group.cut_off(first, group.objects), f"no cut-off write is on {first} alone")
    if w.chance():
        group.checkpoint_alone(first)

    def copied():
        wanted = {contents(write.id, write.offset, BLOCK) for write in beneath}
        return len(list(find_blocks(*w.cluster.drives(second), wanted.__contains__)))

    w.spawn(w.cluster.start, second, "gateway1")  # First, so that no group has to serve without a witness.
    time.sleep(3)
    with slowed(w, [second], 100_000):
        w.spawn(start_all_but, w, out, first)
        require(comes_true(lambda: copied() > 1, 60), f"{second} does not take over")
        time.sleep(2)  # The next guest's claim is the write that this witness alone will have.
        destroy(w, *counted)
    missing = len(beneath) - copied()
    w.reached["blocks that only lay beneath a witness's cut-off writes"] += missing
    read_from_old_copy_and_witnesses(w, group.objects)
    require(missing, f"{second} had fetched everything")


@story_alone(**ColdGroup.OPTIONS)
def cut_off_write_and_many_epochs(w):
    """A copy stays dark with cut-off writes for more epochs than a history remembers. Then the other two are destroyed."""
    group = ColdGroup(w)
    dark, *counted = group.copies
    require(group.cut_off(dark, group.objects), f"no cut-off write is on {dark} alone")
    for turn in range(1, w.random.randint(6, 9)):
        group.go_on_without(dark)
        group.save([turn * BLOCK], BLOCK)
        w.cut("--servers")
    group.go_on_without(dark)
    group.witness(counted, [BLOCK], BLOCK)
    group.lose(*counted)


@story_alone(**ColdGroup.OPTIONS | dict(racks=7))
def copy_dies_with_both_standbys(w):
    """A fourth drive must then become the witness. For the other two copies are destroyed, perhaps after the map was lost."""
    cluster, group = w.cluster, ColdGroup(w)
    out, *counted = group.copies
    w.cut(out)
    first = group.witness(counted, [0], BLOCK)
    with frozen(w, first):
        second = group.witness(counted, [0], BLOCK)
    cluster.start()
    cluster.wait_healthy()
    time.sleep(3)
    w.cut(out, first, second)
    w.reached["fourth drives that became the witness"] += group.witness(counted, group.objects[::2]) not in (first, second)
    if w.chance():
        w.cut("--servers")
        cluster.start(first, second)
        erase_etcd(w)
        start_all_but(w, out)
        insist_on_rebuild(w)
        group.witness(counted, [BLOCK], BLOCK)
    group.lose(*counted)


@story_alone(**ColdGroup.OPTIONS)
def cut_off_write_rots_on_two(w):
    """Cut-off writes reach two copies, and one rots on both. Those start first, and the third has the block beneath."""
    cluster, group = w.cluster, ColdGroup(w)
    dark, *counted = group.copies
    time.sleep(2)
    # A later write follows, or the damage would pass for a write that the cut had torn.
    *unsaved, later = [request("write", n * BLOCK, BLOCK) for n in range(6)]
    with frozen(w, *cluster.named("manager")), slowed(w, [dark], 60_000_000):  # So that no group drops a copy first.
        time.sleep(0.1)
        for write in (*unsaved, later):
            w.send("cold", [write])
            time.sleep(0.01)
        time.sleep(0.3)
        w.cut("gateway1", *group.servers)
    places = next((it for write in unsaved if set(it := holders(w, write)) == set(counted)), {})
    require(places, "no unsaved write is on just those two")
    damage(w, [place for server in counted for place in places[server]])
    w.spawn(start_all_but, w, dark)
    time.sleep(10)
    read_from_old_copy_and_witnesses(w, group.objects)
    cluster.wait_healthy()
    cluster.must("scrub", "--wait")
    w.do("the volume to be read", group.guest.read_back)


def last_journal_block(drive):
    """A journal block has the drive's id at byte 8, as the superblock has at 28, and its number at 24."""
    image = Path(drive).read_bytes()
    own = [at for at in range(0, len(image), BLOCK) if image[at + 8 : at + 16] == image[28:36]]
    return max(own, key=lambda at: int.from_bytes(image[at + 24 : at + 32], "little", signed=True))


def rot_the_last_saved_write(w, in_the_journal=False):
    """Power goes as soon as a write is saved, and it rots on two copies. Returns the third."""
    cluster, group = w.cluster, ColdGroup(w)
    intact, *damaged = group.copies
    time.sleep(2)
    pids, write = cluster.pids(), request("write", 0, BLOCK, fua=True)
    with frozen(w, *cluster.named("manager")), slowed(w, group.copies, 100_000):  # So that no later frame follows.
        time.sleep(0.2)
        w.complete("cold", [write])
        for server in group.copies:
            os.kill(pids[server], SIGSTOP)
        w.cut("gateway1", *group.servers)
    places = holders(w, write)
    require(set(places) == set(group.copies), f"the write is on {list(places)}")
    rotten = [place for server in damaged for place in places[server]]
    if in_the_journal:
        damage(w, [(drive, last_journal_block(drive)) for drive, _ in rotten], at=60)
    else:
        damage(w, rotten)
    return group, intact


@story_alone(**ColdGroup.OPTIONS)
def last_write_rots_on_two(w):
    """The last saved write is damaged on two copies. The third starts first, and has it."""
    group, intact = rot_the_last_saved_write(w)
    w.spawn(w.cluster.start, intact)
    time.sleep(5)
    group.go_on_without()
    w.do("the volume to be read", group.guest.read_back)


@story_alone(**ColdGroup.OPTIONS)
def last_write_rots_on_two_and_the_third_is_late(w):
    """The same, but the third starts last. Until then the group may wait."""
    start_the_third_last(w, *rot_the_last_saved_write(w))


@story_alone(**ColdGroup.OPTIONS)
def last_record_rots_on_two_and_the_third_is_late(w):
    """The same, but it is the write's journal block that rots, so the two cannot tell what they have lost."""
    start_the_third_last(w, *rot_the_last_saved_write(w, in_the_journal=True))


def start_the_third_last(w, group, intact):
    w.spawn(start_all_but, w, intact)
    comes_true(group.guest.is_up, 30)
    group.go_on_without()
    w.cluster.wait_healthy()
    w.do("the volume to be read", group.guest.read_back)


@story_alone(light_load=True, set=["manager.probation=10m"], ends_stalled=True)
def standbys_hang_beside_a_limp(w):
    """A copy is left out for limping, but works. All drives that could be its witness hang before a cut, and one copy does not return."""
    cluster, tenant = w.cluster, ColdTenant(w, 24 * MIB)
    cluster.must("balancer", "pause")
    limping, dead, survivor = shuffled(w, list(holders(w, tenant.writes[0][0])))
    with slowed(w, [limping], 20_000), extra_volume(w, "busy", 24 * MIB, queues=8):
        require(comes_true(lambda: cluster.status()["limps"], 60), "no probation")
    time.sleep(6)

    def save():  # Only this group is asked, since others have lost more.
        tenant.guests["t"].submit([request("write", 0, BLOCK, fua=True)])

    with faulty(w, [it for it in cluster.named("server") if it not in (limping, dead, survivor)], hung=True):
        w.spawn(save).join(20)
        time.sleep(3)
        w.cut("--servers")
    start_all_but(w, dead)
    w.do(f"a write after a cut, without {dead}", save)


@story_alone(**ColdGroup.OPTIONS | dict(set=["manager.urgent-grace=1s"]))
def survivor_dies_as_a_copy_is_counted(w):
    """An old copy has caught up and been counted, but has not served, when it and the lone survivor lose power. Only the old copies return."""
    cluster, group = w.cluster, ColdGroup(w, 1024 * MIB)
    survivor, back, away = group.copies
    number = cluster.json("volume", "show", "cold")["groups"][0]
    log, counted = Path(cluster.layout[survivor]["log"]), rf"group=g{number} .* counted=\[\w+, \w+\] .* why=JoinerCounted"
    with slowed(w, group.servers, 200_000):  # The survivor's recruit is then far from whole.
        w.cut(back, away)
        group.save([0], BLOCK)
        require(not re.search(counted, log.read_text()), "the recruit was counted first")
        cluster.start(back)
        pids = cluster.pids()
        w.send("cold", *[[request("write", offset, BLOCK) for offset in group.objects[:8]] for _ in range(400)])
        require(comes_true(lambda: re.search(counted, log.read_text()), 60), "no second copy is counted")
        set_faults(w, [server for server in group.servers if server != back])
        time.sleep(0.2)  # The witness begins the new epoch, but the slow old copy has yet to.
        for name in (survivor, back):  # At once, which the command cannot do.
            os.kill(pids[name], SIGKILL)
        w.cut(survivor, back)
    start_all_but(w, survivor)
    writing = w.send("cold", [request("write", 0, BLOCK, fua=True)])
    if not comes_true(lambda: not writing.is_alive(), PATIENCE):
        w.complain("service", "no old copy has succeeded the survivor")
    read_from_old_copy_and_witnesses(w, group.objects, absent=[survivor])
