"""Stories in which two etcds that began as one run at the same time."""

import re
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster import GONE
from faults import by_hand, comes_true, frozen, insist_on_rebuild, shuffled, story_alone
from network_stories import between, losing
from workload import DENSE, MIB

FORK_PORTS = 2379, 2380  # These stories have a network of their own.


@contextmanager
def forked_etcd(w, is_shared=False, urgent_grace="10m"):
    """The third member is started as a cluster of its own, and the third manager is given only that.

    If it `is_shared`, it keeps its address instead, so every manager can reach both sides.
    """
    cluster, folder = w.cluster, w.cluster.folder
    through, data = w.network.inside("rack3") if w.network else [], folder.parent / "forked-etcd"
    command = Path(f"/proc/{cluster.pids()['etcd3']}/cmdline").read_text().replace(
        cluster.layout["etcd3"]["data_dir"], str(data)
    )
    client, peer = cluster.layout["etcd3"]["addresses"]
    new_client, new_peer = (f"{client.split(':')[0]}:{port}" for port in FORK_PORTS)
    command = command.replace(peer, new_peer).replace(client, client if is_shared else new_client)
    time.sleep(3)  # The map comes to rest, so that the two sides begin alike.
    cluster.must("local", "stop", "etcd3", *["manager3"] * (not is_shared))
    cluster.copy(cluster.layout["etcd3"]["data_dir"], data)
    with ExitStack() as stack, open(folder / "logs" / "forked-etcd", "w") as log:
        words = [*through, *command.split("\0")[:-1], "--force-new-cluster"]
        etcd = subprocess.Popen(words, cwd=folder, stdout=log, stderr=log)
        stack.callback(lambda: (etcd.kill(), etcd.wait()))
        if not is_shared:
            text = (folder / "cluster.toml").read_text()
            (folder / "fork.toml").write_text(re.sub("endpoints = .*", f'endpoints = ["https://{new_client}"]', text))
            manager = "--cluster", folder / "fork.toml", "manager", "--index", 2, "--urgent-grace", urgent_grace
            stack.enter_context(by_hand(w, *manager, through=through))
        is_ready = lambda: cluster.ask("manager3", "GET", "/v1/volumes")[0] == 200
        w.reached["forks that a manager served"] += comes_true(is_ready, 20)
        yield


def change_on_both_sides(w, volumes):
    """Each volume gets a different command from each side, at once. Returns a check of those that succeeded."""
    cluster, done = w.cluster, []
    commands = [
        ("resize", {"size_bytes": 32 * MIB}, lambda shown: shown["size_bytes"] == 32 * MIB),
        ("snapshots", {"name": "s"}, lambda shown: shown["snapshots"] == 1),
        ("limits", {"iops": 10**6}, lambda shown: shown["limits"]["iops"] == 10**6),
    ]

    def order(manager, volume, verb, body, holds):
        status, text = cluster.ask(manager, "POST", f"/v1/volumes/{volume}/{verb}", body)
        cluster.note(f"{verb} of {volume} at {manager}: {status} {text[:200]}")
        if 0 < status < 300:
            done.append((volume, verb, holds))
            w.reached[f"commands that {manager} carried out"] += 1

    sides = ("manager1", "manager3")
    orders = [(side, volume, *command) for volume in volumes for side, command in zip(sides, shuffled(w, commands))]
    for thread in [w.spawn(order, *it) for it in shuffled(w, orders)]:
        thread.join()

    def check():
        for volume, verb, holds in done:
            if not holds(cluster.json("volume", "show", volume)):
                w.complain("catalog", f"the {verb} of {volume} succeeded on one side of a fork, and was undone")

    return check


def play_fork(w, fork):
    """docs/guides/losing-etcd.md: the operator stops one etcd, and rebuilds the map if the managers ask."""
    cluster, volumes = w.cluster, [f"forked{n}" for n in range(8)]
    cluster.must("balancer", "pause")
    for volume in volumes:
        cluster.must("volume", "create", volume, "--size", DENSE.size)
    with fork():
        check = change_on_both_sides(w, volumes)
        time.sleep(3)
    cluster.start()
    time.sleep(5)
    insist_on_rebuild(w)
    w.expect_service("after a fork")
    check()
    for volume in volumes:
        cluster.insist("volume", "delete", "--purge", volume, "--with-snapshots", done=GONE)


@story_alone(light_load=True, unshare=True)
def live_fork(w):
    """One manager has an etcd of its own, and both sides are given commands."""
    play_fork(w, lambda: forked_etcd(w))


@story_alone(light_load=True, unshare=True)
def shared_fork(w):
    """Every manager can reach both etcds, and takes them for one."""
    play_fork(w, lambda: forked_etcd(w, is_shared=True))


@story_alone(light_load=True, partitions=True, racks=6, servers=1, drives=2, set=["manager.urgent-grace=10m"])
def split_fork(w, urgent_grace="10m", seconds=0):
    """The network is split as well, so that each side reaches half of the drives. No lone survivor goes on."""

    @contextmanager
    def fork():
        others = shuffled(w, ["rack4", "rack5", "rack6"])
        first, second = ["rack1", "rack2", others[0]], ["rack3", *others[1:]]
        with ExitStack() as split, forked_etcd(w, urgent_grace=urgent_grace):
            split.enter_context(frozen(w, *w.cluster.named("gateway")))  # They would tell each side of the other.
            split.enter_context(losing(w, between(first, second)))
            yield
            time.sleep(seconds)

    play_fork(w, fork)


@story_alone(**split_fork.options | dict(set=[]))
def split_fork_with_survivors(w):
    """The same, but each side is quick to let a lone survivor go on. No group may do so on both."""
    split_fork(w, urgent_grace="2s", seconds=25)
