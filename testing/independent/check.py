#!/usr/bin/env python3
"""Runs stories of faults on a throwaway cluster under load, and judges what its clients saw."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from contextlib import nullcontext
from pathlib import Path

import advice_stories  # noqa: F401 (importing a file adds its stories to STORIES)
import attachment_stories  # noqa: F401
import backup_stories  # noqa: F401
import boot_stories  # noqa: F401
import clock_stories  # noqa: F401
import commit_stories  # noqa: F401
import copy_stories  # noqa: F401
import cut_off_stories  # noqa: F401
import fork_stories  # noqa: F401
import gateway_stories  # noqa: F401
import hosting_stories  # noqa: F401
import limp_stories  # noqa: F401
import map_stories  # noqa: F401
import mark_stories  # noqa: F401
import mistake_stories  # noqa: F401
import overload_stories  # noqa: F401
import ownership_stories  # noqa: F401
import pool_stories  # noqa: F401
import qemu_stories  # noqa: F401
import redial_stories  # noqa: F401
import refusal_stories  # noqa: F401
import reload_stories  # noqa: F401
import scrub_stories  # noqa: F401
import space_stories  # noqa: F401
import sparse_stories  # noqa: F401
import stories  # noqa: F401
import tail_stories  # noqa: F401
import trust_stories  # noqa: F401
import upgrade_stories  # noqa: F401
import upkeep_stories  # noqa: F401
from cluster import Cluster, Stuck
from faults import STORIES, NotReached, second_fault
from judge import judge
from network import Network, unshare
from network_stories import NETWORK_STORIES
from open_bugs import OPEN_BUGS
from operator_stories import accept_loss
from record import NEVER
from world import World

# Counted in the logs, to show that the run reached them. The verdict does not depend on it.
RARE_PATHS = r"sync_method=\w+|RecruitMadeWitness|SuccessorProposed|replacing the map"


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stories", nargs="*", metavar="STORY", help=f"of {', '.join(STORIES)}")
    parser.add_argument("--seed", type=int, default=1, help="decides the faults, but not their timing")
    parser.add_argument("--seconds", type=int, default=600, help="start no round after this long")
    parser.add_argument("--once", action="store_true", help="play each story once, however long that takes")
    parser.add_argument("--racks", type=int, default=3)
    parser.add_argument("--servers", type=int, default=2, help="in each rack")
    parser.add_argument("--drives", type=int, default=1, help="in each server")
    parser.add_argument("--drive-size", default="256M")
    parser.add_argument("--drive-kind", choices=["sim", "file"], default="sim", help="a file takes no faults")
    parser.add_argument("--tears", choices=["dirtily", "cleanly"], default="dirtily", help="as declared, and in cuts")
    parser.add_argument("--flush-time", default="2ms", help="how long the drives keep writes volatile")
    parser.add_argument("--pool", metavar="NAME=FLUSH_TIME", help="as many servers again, in a second pool")
    # It is off because it needs a second pool. Give it in some of the random runs; see journal/independent-check.md.
    parser.add_argument("--moves", action="store_true", help="keep moving volumes between the pools; needs --pool")
    parser.add_argument(
        "--rebuild-grace", default="10m", help="a few seconds mixes rebuilds into every story"
    )
    parser.add_argument(
        "--sync-method",
        choices=["auto", "barrier", "fua", "mixed"],
        default="mixed",
        help="mixed draws one whenever servers are started",
    )
    parser.add_argument("--set", action="append", default=[], help="as for `holdfast local up`")
    # Leaves the drives to the story; the gain was not measured. No reason for the default is
    # recorded, but it checks less. Give it for a story that needs the drives to itself. No journal
    # entry covers it; see README.md here.
    parser.add_argument("--light-load", action="store_true", help="one loaded volume, and no tenants")
    # Reaches failures that take two faults; the gain was not measured alone. No reason for the
    # default is recorded. Give it in some of the random runs, as half did in
    # journal/independent-check.md.
    parser.add_argument("--second-fault", action="store_true", help="keep something else wrong in each round")
    # Makes drives wait 10 s at each start, as after a real power cut. It is off because it needs root
    # and makes rounds longer. Give it in some of the random runs; see
    # journal/bugs/opening-drive-passes-for-absent.md.
    parser.add_argument("--boots", action="store_true", help="a new boot id at each start of a server; needs root")
    parser.add_argument("--unaligned", type=float, default=0.2, help="share of requests that cut across blocks")
    parser.add_argument("--keepers", type=int, help="tenants who also back up and import; default 1, or 0 with --once")
    parser.add_argument("--snapshots", type=int, default=8, help="how many each tenant keeps")
    parser.add_argument("--scattered-mib", type=int, default=4, help="data of the tenant who scatters it")
    parser.add_argument("--pause", type=float, default=0.015, help="mean seconds between a queue's batches")
    # Checks promise C8; the gain was not measured. No reason for the default is recorded, but it
    # destroys data on purpose. Give it in a few runs, as in journal/independent-check.md.
    parser.add_argument("--end-in-loss", action="store_true", help="finish with a round of accept-loss")
    parser.add_argument("--dir", help="where to make the cluster's folder")
    parser.add_argument(
        "--keep", choices=["always", "on-failure", "never"], default="on-failure", help="that folder"
    )
    # Adds broken links; the gain was not measured. No reason for the default is recorded, but it
    # needs root. Give it in some of the random runs, as half did in journal/independent-check.md.
    parser.add_argument(
        "--partitions",
        action="store_true",
        help=f"add {', '.join(NETWORK_STORIES)}; it implies --unshare",
    )
    # Keeps checks from meeting on a port; there is no gain to measure. It needs root, so give it
    # when several run at once. No journal entry covers it; see README.md here.
    parser.add_argument("--unshare", action="store_true", help="use a private network and mounts; needs root")
    options = parser.parse_args()
    options.partitions |= bool(set(options.stories) & set(NETWORK_STORIES))
    if options.moves and (options.light_load or not options.pool):
        parser.error("--moves needs --pool, and no --light-load")
    if unknown := set(options.stories) - set(STORIES):
        parser.error(f"no such story: {', '.join(unknown)}")
    if alone := [name for name in options.stories if hasattr(STORIES[name], "options")]:
        if len(options.stories) > 1:
            parser.error(f"{alone[0]} must be played alone")
        parser.set_defaults(once=True, **STORIES[alone[0]].options)
        return parser.parse_args()
    shared = [name for name, story in STORIES.items() if not hasattr(story, "options")]
    left_out = [*OPEN_BUGS, *([] if options.partitions else NETWORK_STORIES)]
    options.stories = options.stories or [name for name in shared if name not in left_out]
    return options


def play(world, name, story, with_second_fault=False):
    world.record.rounds.append([time.monotonic(), name])
    world.cluster.note(f"ROUND {name}")
    print(f"{time.monotonic():.3f} {name}", file=sys.stderr, flush=True)
    world.dwell(2)
    world.has_second_fault = with_second_fault
    try:
        with second_fault(world) if with_second_fault else nullcontext():
            story(world)
    except NotReached as reason:
        print(f"not reached: {name}: {reason}")
    world.check_memory()
    if not getattr(story, "options", {}).get("ends_stalled"):
        world.settle()


def can_go_on(world):
    return all(promise == "commands" for _, promise, _ in world.record.troubles)


def deal(world, options):
    deadline = time.monotonic() + options.seconds
    while True:
        for name in world.random.sample(options.stories, len(options.stories)):
            if not options.once and time.monotonic() > deadline:
                return
            yield name
        if options.once:
            return


def run(world, options):
    world.admit_guests()
    if not options.light_load:
        world.pools = ["default", options.pool.split("=")[0]] if options.pool else []
        world.admit_tenants(options.snapshots, options.scattered_mib)
    is_wanted = not (options.once or options.light_load or options.end_in_loss)  # A lost block stops its backups.
    for _ in range(is_wanted if options.keepers is None else options.keepers):
        world.admit_keeper(options.snapshots)
    if options.moves:
        world.admit_mover()
    for name in deal(world, options):
        if not can_go_on(world):
            break
        play(world, name, STORIES[name], options.second_fault)
    if options.end_in_loss and can_go_on(world):
        play(world, "accept-loss", accept_loss)


def report(record, violations):
    requests = Counter(r.kind for boot in record.boots for r in boot.requests if r.end < NEVER)
    print("rounds:", dict(Counter(name for _, name in record.rounds)))
    print(f"requests: {requests.total()}", dict(requests))
    readings = sum(snapshot.readings for snapshot in record.snapshots.values())
    print(f"boots: {len(record.boots)}, snapshots: {len(record.snapshots)}, read {readings} times")
    print(f"bitmaps: {len(record.bitmaps)}")
    print("violations:", dict(Counter(promise for _, promise, _ in violations)))
    shown = Counter()
    for when, promise, text in violations:
        story = [name for start, name in [[-NEVER, "the start"], *record.rounds] if start < when][-1]
        shown[story, promise] += 1
        if shown[story, promise] <= 3:
            print(f"  {when:.3f} in {story} [{promise}] {text}")


def main():
    options = arguments()
    if (options.partitions or options.unshare) and not unshare():
        return print("not reached: this needs root")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="check-", dir=options.dir))
    shape = ["--racks", options.racks, "--servers-per-rack", options.servers]
    shape += ["--drives-per-server", options.drives, "--gateways", 3]
    shape += ["--pool", options.pool] if options.pool else []
    network = Network(options.racks) if options.partitions else None
    shape += network.options() if network else []
    drives = ["--drive-size", options.drive_size, *["--sim-latency", options.flush_time] * (options.drive_kind == "sim")]
    drives += ["--tears", "cleanly"] * (options.tears == "cleanly")
    settings = ["server.poll=0s", "gateway.poll=0s", "manager.urgent-grace=2s"]
    settings += ["gateway.lanes=2", f"manager.rebuild-grace={options.rebuild_grace}", *options.set]
    methods = ["fua", "barrier"] if options.sync_method == "mixed" else [options.sync_method]
    settings = [f"--set={setting}" for setting in settings]
    cluster = Cluster(folder, [*shape, *drives, *settings], methods, options.drive_kind, options.boots)
    world = World(cluster, network, options.seed, options.pause, options.unaligned)
    try:
        run(world, options)
    except Stuck as stuck:
        world.complain("service", str(stuck))
    except Exception:
        world.complain("harness", traceback.format_exc())
    finally:
        for panic in cluster.panics():
            world.complain("crashes", panic)
        cluster.signal(signal.SIGCONT, *cluster.layout)
        cluster.run("local", "down", "--discard-retained")
        cluster.move_etcd_to_disk()
        if network:
            network.remove()
    world.record.save(folder / "record.json")
    record = world.record.load(folder / "record.json")
    violations = judge(record)
    print("in the logs:", dict(cluster.count_in_logs(RARE_PATHS)))
    print("reached:", dict(world.reached))
    report(record, violations)
    if options.keep == "always" or (violations and options.keep == "on-failure"):
        print(f"The record, the diary and the cluster are in {folder}")
    else:
        shutil.rmtree(folder, ignore_errors=True)  # A tenant's last command may still be writing there.
    sys.stdout.flush()
    os._exit(bool(violations))


if __name__ == "__main__":
    main()
