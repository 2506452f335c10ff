"""Stories in which something fails while guests offer several times what the network or the drives carry."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager, contextmanager

from faults import any_server, faulty, frozen, require, story_alone
from loads import bench, bench_volumes, longest_wait, measured
from network_stories import isolating
from world import World

OFFERED, SECONDS = 4000, 16


@contextmanager
def gone(w: World, strike: Callable[..., None], *names: str):
    strike(*names)
    yield
    w.cluster.start(*names)


def fail_in_an_overload(w: World, bottleneck: Callable[[], AbstractContextManager]) -> None:
    """Guests must be served while both last. One flood shares their gateway, and another does not."""
    cluster = w.cluster
    faults = {
        "no fault": lambda: frozen(w),
        "a killed server": lambda: gone(w, cluster.kill, any_server(w)),
        "a server without power": lambda: gone(w, w.cut, any_server(w)),
        "a frozen server": lambda: frozen(w, any_server(w)),
        "a hung drive": lambda: frozen(w) if w.network else faulty(w, [any_server(w)], hung=True),
        "a killed gateway": lambda: restarted(w, "gateway1"),
        "a cut of all servers": lambda: restarted(w, *cluster.named("server")),
    }
    if w.network:
        faults["a rack that is cut off"] = lambda: isolating(w, w.random.choice(cluster.racks))
        del faults["a hung drive"]
    with bench_volumes(w, w.host, 8) as near, bench_volumes(w, w.other_hosts[0], 8) as far:
        for name, fault in faults.items():
            with bottleneck(), bench(w, near, OFFERED // 2, SECONDS) as one, bench(w, far, OFFERED // 2, SECONDS) as two:
                time.sleep(4 + w.random.random())
                began = time.monotonic()
                with fault():
                    w.wait_for(w.probe("write", "flush", "read"), f"service in an overload, with {name}")
                    served = time.monotonic() - began
                    time.sleep(max(0, 5 - served))
                    wait = longest_wait(w, "steady", began)
            carried = one.get("commits_s", 0) + two.get("commits_s", 0)
            measured(w, f"{name}: {carried:.0f} commits a second, a probe took {served:.2f} s, a steady guest waited {wait:.2f} s")
            w.reached["overloads"] += carried < OFFERED / 2
            cluster.wait_healthy()
    require(w.reached["overloads"], "the cluster carried what was offered")


@contextmanager
def restarted(w: World, *names: str):
    w.cluster.kill(*names) if "gateway1" in names else w.cut(*names)
    w.cluster.start(*names)
    yield


@story_alone(partitions=True, flush_time="200us", pause=0.05)
def faults_on_a_full_network(w: World) -> None:
    fail_in_an_overload(w, lambda: w.network.narrowed("40mbit"))


@story_alone(flush_time="200us", pause=0.05)
def faults_on_busy_drives(w: World) -> None:
    fail_in_an_overload(w, lambda: faulty(w, w.cluster.named("server"), requests_per_second=300))
