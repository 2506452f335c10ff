"""The table of where a step's time went, from the machines' records."""

import statistics
from collections.abc import Iterator

from .results import Record

CAUSES = ("limit", "share", "failover", "network", "drive")
LEAST_SHOWN = 0.005


def spread(name: str, values: list[float]) -> str:
    ordered = sorted(values)
    picked = (ordered[min(int(len(ordered) * it), len(ordered) - 1)] for it in (0.5, 0.9, 1))
    return f"| {name} | " + " | ".join(f"{it:,.0f}" if it >= 100 else f"{it:.3g}" for it in picked) + " |"


def worst(record: Record, percentile: str) -> float:
    """In milliseconds, of the machine's generators."""
    return float(max(it.get("commit", it)[percentile] for it in record.get("bare") or record["bench"]) / 1000)


def usage_rows(records: list[Record], prefix: str = "") -> Iterator[str]:
    for name in sorted({name for it in records for name, rate in it["usage"].items() if rate > LEAST_SHOWN}):
        yield spread(prefix + name, [it["usage"].get(name, 0) for it in records])


def lines(records: list[Record]) -> Iterator[str]:
    workers = [it for it in records if not it["is_manager"]]
    finished = [it for it in workers if it.get("bare") or it.get("bench")]
    yield f"| {len(workers)} machines, of which {len(finished)} finished | The median | At 90% | The last |"
    yield "|---|--:|--:|--:|"
    if opened := [max(run["opened_s"] for run in it["bench"]) for it in finished if "bench" in it]:
        yield spread("Clients opened, s", opened)
    if finished:
        yield from (spread(f"{name}, ms", [worst(it, f"{name}_us") for it in finished]) for name in ("p50", "p99"))
    yield from usage_rows(workers)
    yield from usage_rows([it for it in records if it["is_manager"]], "The managers' machines, ")
    slow = [commit for it in workers for commit in it.get("slowest", [])]
    if waited := sum(it["wait_us"] for it in slow):
        parts = (f"{cause} {sum(it[f'{cause}_us'] for it in slow) / waited:.0%}" for cause in CAUSES)
        yield f"\nWhat {len(slow)} of the slowest commits waited for: {', '.join(parts)}."
    if last := sorted(finished, key=lambda it: worst(it, "p99_us"))[-max(1, len(finished) // 10):]:
        means = (f"{statistics.mean(it['usage'].get(name, 0) for it in last):.2f} {name}"
                 for name in ("busy cores", "cores taken by the host"))
        yield f"\nThe tenth of the machines with the worst p99 had {' and '.join(means)}."
