"""Load from `holdfast bench`, which checks its own answers, and the waits that the record shows beside it."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import GONE, PATIENCE
from host import Host
from record import NEVER
from world import World


@contextmanager
def bench_volumes(w: World, host: Host, count: int, *placement: str) -> Iterator[list[str]]:
    """Gives their URIs."""
    cluster, names = w.cluster, [w.new_name("bench") for _ in range(count)]
    for name in names:
        cluster.must("volume", "create", name, "--size", "16M", *placement)
    yield [cluster.must("volume", "uri", name, "--gateway", host.gateway).strip() for name in names]
    for name in names:
        cluster.insist("volume", "delete", "--purge", "--force", name, done=GONE)


@contextmanager
def bench(w: World, uris: list[str], rate: int, seconds: float) -> Iterator[dict]:
    """Offers so many commits a second. The result is filled in at the end, for which this waits."""
    shape = ["--shape=uniform", "--span=4M", "--no-fill", "--force", f"--rate={rate}", f"--duration={seconds}s"]
    process, result, said = w.cluster.spawn("bench", *uris, *shape, "--warmup=0s", "--json"), {}, []
    listening = w.spawn(lambda: said.extend(process.communicate()))
    try:
        yield result
        w.wait_for(listening, "the benchmark's last answers", seconds + 2 * PATIENCE)
    finally:
        process.kill()
    if process.returncode:
        w.complain("bench", said[1].strip())
    else:
        result.update(json.loads(said[0]))


def longest_wait(w: World, volume: str, since: float) -> float:
    """Of the volume's requests that were under way at any time from `since` until now."""
    now = time.monotonic()
    requests = [r for boot in w.record.boots if boot.volume == volume for r in boot.requests]
    return max((min(r.end, now) - r.start for r in requests if r.start < NEVER and r.end > since), default=0)


def measured(w: World, text: str) -> None:
    """Figures depend on the machine, so no verdict depends on them."""
    w.cluster.note(f"MEASURED {text}")
    print(f"measured: {text}", flush=True)
