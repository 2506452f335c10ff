"""Stories in which drives or servers turn slow, and are left out."""

import time
from contextlib import contextmanager

from cluster import wait_until
from copy_stories import cold_volume, cut_site_with_writes_on
from faults import (
    any_server,
    comes_true,
    destroy,
    extra_volume,
    fill,
    says,
    set_faults,
    shuffled,
    slowed,
    start_all_but,
    story_alone,
)
from workload import MIB

LIMPS = dict(light_load=True, set=["manager.probation=3s"])


@contextmanager
def busy(w):
    """Enough writes for the statistics, beside cold blocks that would show a loss."""
    with extra_volume(w, "cold", 24 * MIB, queues=1, slowness=10) as cold:
        fill(w, cold)
        with extra_volume(w, "busy", 24 * MIB, queues=8):
            yield


def is_accused(w, server):
    status = w.cluster.status()
    names = [server, *(drive["id"] for drive in status["drives"] if drive["server"] == server)]
    return any(name in limp["name"] for limp in status["limps"] for name in names)


@story_alone(**LIMPS)
def limp(w):
    """A slow server is found, and is counted again by itself once it is cured. Then another one is slow."""
    with busy(w):
        for server in shuffled(w, w.cluster.named("server"))[:2]:
            with slowed(w, [server], w.random.choice([20_000, 50_000])):
                wait_until(lambda: is_accused(w, server), f"{server} to be found limping")
                w.dwell(5)
            wait_until(lambda: not is_accused(w, server), f"{server} to be counted again")
        w.reached["limps at the end"] += len(w.cluster.status()["limps"])


@story_alone(**LIMPS, servers=1)
def limp_and_death(w):
    """A server is left out, and one of the other two dies. The slow one must be counted again."""
    slow, dead, _ = shuffled(w, w.cluster.named("server"))
    with busy(w):
        with slowed(w, [slow], 30_000):
            wait_until(lambda: is_accused(w, slow), f"{slow} to be found limping")
            w.dwell(8)
            w.cut(dead) if w.chance() else destroy(w, dead)
            w.expect_service(f"from the limping {slow}, without {dead}")
        w.cluster.start()


@story_alone(**LIMPS)
def wandering_limps(w):
    """Limps come and go in several racks. Then the power goes, and one server's drives do not return."""
    servers = w.cluster.named("server")
    with busy(w):
        for _ in range(3):
            for _ in range(3):
                set_faults(w, servers)
                for server in shuffled(w, servers)[: w.random.randint(1, 3)]:
                    set_faults(w, [server], delay_micros=w.random.choice([10_000, 30_000, 100_000]))
                time.sleep(w.random.uniform(2, 9))
                w.reached["limps"] += len(w.cluster.status()["limps"])
            w.cut_site() if w.chance() else w.cut("--servers")
            set_faults(w, servers)
            destroy(w, dead := any_server(w))
            start_all_but(w, dead)
            w.expect_service(f"after limps and a cut, without {dead}")
            w.cluster.start()
            w.cluster.wait_healthy()


@story_alone(**LIMPS)
def limping_witnesses(w):
    """A copy is left out, and its group's standbys turn slow too. After a cut, one counted copy does not return."""
    cluster = w.cluster
    cluster.must("balancer", "pause")
    with cold_volume(w, 8 * MIB) as (_, _, (slow, *counted)), busy(w):
        neighbours = [name for server in counted for name in cluster.named("server", cluster.layout[server]["rack"])]
        with slowed(w, [slow], 100_000):
            wait_until(lambda: is_accused(w, slow), f"{slow} to be found limping")
            with slowed(w, [name for name in neighbours if name not in counted], 100_000):
                w.reached["groups without a witness"] += comes_true(lambda: says(w, "no witness"), 30)
                time.sleep(2)
                w.cut("--servers")
        destroy(w, counted[0])
        start_all_but(w, counted[0])
        w.expect_service(f"after limps and a cut, without {counted[0]}")
        cluster.start()


@story_alone(light_load=True)
def hung_witnesses(w):
    """All drives but one server's hang for the last second before a cut. That server does not return."""
    w.cluster.must("balancer", "pause")
    with cold_volume(w, 96 * MIB) as (guest, *_):
        for server in shuffled(w, w.cluster.named("server"))[:4]:
            wait_until(guest.is_up, "the guest to boot")
            cut_site_with_writes_on(w, guest, [server])
            start_all_but(w, server)
            w.expect_service(f"after hung drives and a cut, without {server}")
            w.cluster.start()
            w.cluster.wait_healthy()
