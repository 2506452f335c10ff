"""Stories with two pools: docs/guides/pools.md. Guests of both share a gateway."""

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext

import snapshots
from cluster import GONE, wait_until
from faults import (
    destroy,
    extra_volume,
    faulty,
    fill,
    frozen,
    lose_and_rebuild_map,
    remove_extra_volume,
    slowed,
    story_alone,
)
from guest import Guest
from hosting_stories import expect, refused
from loads import bench, bench_volumes, longest_wait, measured
from space_stories import fullest, overfill
from upkeep_stories import strike
from workload import MIB, Shape
from world import World

TWO_POOLS = {"pool": "slow=2ms", "flush_time": "50us", "light_load": True}
SECONDS = 6


def servers_of(w: World, pool: str) -> list[str]:
    return sorted({drive["server"] for drive in w.cluster.status()["drives"] if drive["pool"] == pool})


@story_alone(**TWO_POOLS, servers=1)
def pools_apart(w: World) -> None:
    """Whatever befalls the slow pool, the other's guests are served, and get no error."""
    cluster, slow = w.cluster, servers_of(w, "slow")

    @contextmanager
    def full() -> Iterator[None]:
        with w.during(w.record.full_drives):
            overfill(w, "slow")
            yield
            cluster.insist("volume", "delete", "--purge", "filler", "--force", done=GONE)
            wait_until(lambda: fullest(w) < 0.7, "the filler's room")
            time.sleep(3)

    @contextmanager
    def flooded(trouble: AbstractContextManager) -> Iterator[None]:
        with bench(w, floods, 3000, SECONDS + 3):
            time.sleep(1)
            with trouble:
                time.sleep(1)
                yield

    @contextmanager
    def dark() -> Iterator[None]:
        w.cut(*slow)
        yield
        cluster.start()

    @contextmanager
    def rebuilding() -> Iterator[None]:
        destroy(w, slow[0])
        cluster.start()
        yield

    states = {
        "alone": nullcontext,
        "full": full,
        "rebuilding": rebuilding,
        "dark": dark,
        "alone again": nullcontext,
        "flooded": lambda: flooded(faulty(w, slow, requests_per_second=300)),
        "flooded and dark": lambda: flooded(dark()),
        "flooded and frozen": lambda: flooded(frozen(w, *slow)),
        "alone at last": nullcontext,
    }
    with (
        bench_volumes(w, w.host, 4) as quick,
        bench_volumes(w, w.host, 16, "--pool", "slow") as floods,
        extra_volume(w, "other", 32 * MIB, queues=2, pool="slow") as other,
    ):
        fill(w, other)
        for name, state in states.items():
            with state():
                began = time.monotonic()
                with bench(w, quick, 500, SECONDS) as result:
                    w.wait_for(w.probe("write", "flush", "read"), f"the quick pool's service, with the slow one {name}")
                waits = {key: value for key, value in result.get("commit", {}).items() if key.endswith("_us")}
                measured(w, f"slow pool {name}: {waits}, a guest {longest_wait(w, 'steady', began):.3f} s")
            cluster.wait_healthy()
    errors = [r for boot in w.record.boots if boot.volume in ("steady", "idle") for r in boot.requests if r.error]
    expect(w, not errors, "errors", f"the quick pool's guests got errors, such as {errors[:1]}")


@story_alone(**TWO_POOLS, servers=1)
def pool_is_retired(w: World) -> None:
    """A volume's data leaves its pool by a clone. The pool is deleted, and made again. Faults strike at each step."""
    cluster, shape = w.cluster, Shape(16 * MIB)

    def amid_a_fault(*words: str, done: list[str]) -> None:
        asking = w.spawn(cluster.run, *words)
        w.dwell(0.5)
        strike(w)
        asking.join()
        cluster.insist(*words, done=done, repeated=True)
        if w.chance(0.3):
            w.cut_site()
            lose_and_rebuild_map(w)

    for _ in range(2):
        old, new = w.new_name("old"), w.new_name("new")
        fill(w, parent := w.new_guest(old, shape, queues=0, pool="slow"))
        snapshots.take(w, parent.machine, f"{old}@last")
        snapshots.read(w, f"{old}@last", shape)
        amid_a_fault("volume", "clone", f"{old}@last", new, "--pool", "default", done=["already"])
        cluster.insist("volume", "uri", new, "--gateway", w.host.gateway)
        w.guests[new] = Guest(w, new, shape, ["snapshot", f"{old}@last"], queues=1, slowness=10)
        wait_until(w.guests[old].is_up, f"{old} to boot")
        remove_extra_volume(w, old)
        refused(w, "commands", "pool", "delete", "slow")
        amid_a_fault("volume", "flatten", new, done=["not a clone", "no parent"])
        wait_until(lambda: not cluster.json("trash", "list"), "the parent to go")
        amid_a_fault("pool", "delete", "slow", done=["there is no pool"])
        expect(w, len(cluster.json("pool", "list")) == 1, "catalog", "a deleted pool is listed")
        refused(w, "commands", "volume", "create", "late", "--size", "1M", "--pool", "slow")
        cluster.insist("pool", "create", "slow", "--tier", tier := w.new_name("tier"), done=["already"])
        strike(w)
        wait_until(lambda: cluster.json("pool", "show", "slow")["groups_serving"], "the new pool's groups")
        expect(w, cluster.json("pool", "show", "slow")["tier"] == tier, "catalog", "the pool has its namesake's tier")
        cluster.wait_healthy()
        remove_extra_volume(w, new)


@story_alone(drives=6, drive_size="128M", flush_time="200us", light_load=True)
def spread_amid_faults(w: World) -> None:
    """docs/guides/moving-a-volume.md: a volume that keeps growing is given more groups, under its guest and snapshots."""
    cluster, shape = w.cluster, Shape(96 * MIB)

    def shown() -> dict:
        return cluster.json("volume", "show", "grown")

    with extra_volume(w, "grown", shape.size, queues=1, slowness=3) as guest:
        fill(w, guest)
        for step, tebibytes in enumerate([3, 4, 6]):
            wait_until(guest.is_up, "the guest to boot")
            with guest.may_boot:
                snapshots.take(w, guest.machine, f"grown@s{step}")
            before = len(shown()["groups"])
            cluster.insist("volume", "resize", "grown", "--size", f"{tebibytes}T")
            with slowed(w, cluster.named("server"), 10_000):
                cluster.insist("volume", "move", "grown", "--no-wait")
                for _ in range(3):
                    w.dwell(1.5)
                    w.reached["faults amid a move"] += bool(shown().get("moving_to"))
                    strike(w)
                    if w.chance(0.15):
                        w.cut_site()
                        lose_and_rebuild_map(w)
                    if w.chance(0.15):
                        cluster.run("volume", "move", "grown", "--cancel")
            wait_until(lambda: not shown().get("moving_to"), "the move to end")
            cluster.insist("volume", "move", "grown")
            expect(w, len(shown()["groups"]) > before, "commands", f"at {tebibytes}T it still has {before} groups")
            for earlier in range(step + 1):
                snapshots.read(w, f"grown@s{earlier}", shape, earlier and f"grown@s{earlier - 1}")
