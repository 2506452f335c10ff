"""Stories about what a successful `scrub --wait` has proved."""

import time
from collections import defaultdict
from contextlib import AbstractContextManager

import snapshots
from cluster import PATIENCE
from faults import any_server, damage, extra_volume, faulty, fill, frozen, require, shuffled, story_alone
from hosting_stories import expect, refused
from record import BLOCK, Request, contents
from workload import DENSE
from world import World

Places = dict[str, list[tuple[str, int]]]  # For each server, drives and offsets.


def intact(w: World, blocks: list[bytes]) -> dict[bytes, Places]:
    found: dict[bytes, Places] = {block: defaultdict(list) for block in blocks}
    for server in w.cluster.named("server"):
        for drive in w.cluster.drives(server):
            with open(drive, "rb") as file:
                for number, block in enumerate(iter(lambda: file.read(BLOCK), b"")):
                    if block in found:
                        found[block][server].append((drive, number * BLOCK))
    return found


def some_blocks(w: World, writes: list[Request]) -> list[bytes]:
    places = [(write.id, block * BLOCK) for write in writes for block in write.blocks]
    return [contents(write, offset, BLOCK) for write, offset in w.random.sample(places, 40)]


@story_alone(light_load=True, servers=1)
def scrub_repairs_all(w: World) -> None:
    """Cold blocks, some of them a snapshot's alone, rot on one or two drives. Something fails during the scrub.

    Once one has succeeded, every drive must have each block again. The copy that was spared then rots too.
    """
    cluster, servers = w.cluster, w.cluster.named("server")

    def hold(fault: AbstractContextManager) -> None:
        with fault:
            time.sleep(3)

    def strike(name: str) -> None:
        time.sleep(0.3)
        w.dwell(2)
        faults[name]()
        cluster.start()

    faults = {
        "no fault": lambda: None,
        "a cut of a server": lambda: w.cut(any_server(w)),
        "a cut of all servers": lambda: w.cut("--servers"),
        "killed managers": lambda: cluster.kill(*cluster.named("manager")),
        "a frozen server": lambda: hold(frozen(w, any_server(w))),
    }
    with extra_volume(w, "cold", DENSE.size) as guest:
        blocks = some_blocks(w, fill(w, guest))
        snapshots.take(w, guest.machine, "cold@s")
        snapshots.read(w, "cold@s", DENSE)
        blocks += some_blocks(w, fill(w, guest))
        for name in shuffled(w, list(faults)):
            cluster.wait_healthy()
            time.sleep(2)
            before, spared = intact(w, blocks), {block: any_server(w) for block in blocks}
            require(all(len(places) == 3 for places in before.values()), "a block is not on three drives")
            for block, places in before.items():
                for server in shuffled(w, [it for it in servers if it != spared[block]])[: w.random.randint(1, 2)]:
                    damage(w, places[server], at=w.random.randrange(BLOCK - 3))
            with faulty(w, servers, delay_micros=10_000):
                striking = w.spawn(strike, name)
                has_failed = cluster.run("scrub", "--wait", "--timeout", f"{PATIENCE}s").returncode
                w.reached["scrubs that failed" if has_failed else "scrubs that succeeded"] += 1
            if has_failed:
                striking.join()
                cluster.wait_healthy()
                cluster.must("scrub", "--wait")
            after = intact(w, blocks)
            striking.join()
            lacking = sum(3 - len(places) for places in after.values())
            expect(w, not lacking, "scrubs", f"a scrub with {name} succeeded, and left {lacking} copies damaged")
            for block in blocks:
                damage(w, after[block][spared[block]])
            w.cut("--servers")
            cluster.start()
            w.do("the volume to be read", guest.read_back)
            snapshots.read(w, "cold@s", DENSE)
            cluster.wait_healthy()
            cluster.must("scrub", "--wait")


@story_alone(light_load=True, servers=1)
def scrub_fails_for_a_snapshot(w: World) -> None:
    """A block that only a snapshot has rots everywhere. Scrubs fail, through a cut, until that is deleted."""
    cluster = w.cluster
    with extra_volume(w, "cold", DENSE.size) as guest:
        blocks = some_blocks(w, fill(w, guest))[:1]
        cluster.must("snapshot", "create", "cold@s")
        fill(w, guest)
        time.sleep(2)
        (places,) = intact(w, blocks).values()
        require(len(places) == 3, "the block is not on three drives")
        damage(w, [place for some in places.values() for place in some])
        for _ in range(2):
            refused(w, "scrubs", "scrub", "--wait")
            refused(w, "scrubs", "scrub", "--wait")
            w.cut_site()
            cluster.start()
            w.expect_service("after a cut")
        cluster.must("snapshot", "delete", "cold@s")
        cluster.insist("scrub", "--wait")
