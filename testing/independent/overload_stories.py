"""Stories in which something fails while guests offer several times what the network or the drives carry."""

import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from signal import SIGHUP

from faults import any_server, faulty, frozen, require, set_faults, story_alone
from loads import bench, bench_volumes, longest_wait, measured
from network_stories import isolating
from world import World

OFFERED, SECONDS, DRIVE_REQUESTS = 4000, 16, 300


@contextmanager
def gone(w: World, strike: Callable[..., None], *names: str) -> Iterator[None]:
    strike(*names)
    yield
    w.cluster.start(*names)


def restarted(w: World, strike: Callable[..., None], *names: str) -> AbstractContextManager:
    with gone(w, strike, *names):
        return nullcontext()


@contextmanager
def hung(w: World, server: str) -> Iterator[None]:
    set_faults(w, [server], hung=True)
    yield
    set_faults(w, [server], requests_per_second=DRIVE_REQUESTS)


def fail_in_an_overload(w: World, bottleneck: Callable[[], AbstractContextManager]) -> None:
    """Guests must be served while both last. One flood shares their gateway, and another does not."""
    cluster = w.cluster
    faults = {
        "no fault": nullcontext,
        "a killed server": lambda: gone(w, cluster.kill, any_server(w)),
        "a server without power": lambda: gone(w, w.cut, any_server(w)),
        "a frozen server": lambda: frozen(w, any_server(w)),
        "a killed gateway": lambda: restarted(w, cluster.kill, "gateway1"),
        "a reloaded gateway": lambda: restarted(w, partial(cluster.signal, SIGHUP), "gateway1"),
        "a cut of all servers": lambda: restarted(w, w.cut, *cluster.named("server")),
    }
    if w.network:
        faults["a rack that is cut off"] = lambda: isolating(w, w.random.choice(cluster.racks))
    else:
        faults["a hung drive"] = lambda: hung(w, any_server(w))
    faults["no fault again"] = nullcontext
    with bench_volumes(w, w.host, 8) as near, bench_volumes(w, w.other_hosts[0], 8) as far:
        for name, fault in faults.items():
            with (
                bottleneck(),
                bench(w, near, OFFERED // 2, SECONDS) as one,
                bench(w, far, OFFERED // 2, SECONDS) as two,
            ):
                time.sleep(4 + w.random.random())
                began = time.monotonic()
                with fault():
                    w.wait_for(w.probe("write", "flush", "read"), f"service in an overload, with {name}")
                    served = time.monotonic() - began
                    time.sleep(max(0, 5 - served))
                    wait = longest_wait(w, "steady", began)
            carried = one.get("commits_s", 0) + two.get("commits_s", 0)
            measured(w, f"{name}: {carried:.0f} commits a second, a probe took {served:.2f} s, a guest {wait:.2f} s")
            w.reached["overloads"] += carried < OFFERED / 2
            cluster.wait_healthy()
    require(w.reached["overloads"], "the cluster carried what was offered")


@story_alone(partitions=True, flush_time="200us", pause=0.05)
def faults_on_a_full_network(w: World) -> None:
    fail_in_an_overload(w, lambda: w.network.narrowed("40mbit"))


@story_alone(flush_time="200us", pause=0.05)
def faults_on_busy_drives(w: World) -> None:
    fail_in_an_overload(w, lambda: faulty(w, w.cluster.named("server"), requests_per_second=DRIVE_REQUESTS))
