"""Adds up the machines' records. A machine that left none is an error."""

import collections
import statistics
from collections.abc import Iterable
from typing import Any

from . import faults

Record = dict[str, Any]


def total(rows: Iterable[dict[str, int]]) -> dict[str, int]:
    sums: collections.Counter[str] = collections.Counter()
    for row in rows:
        sums.update(row)
    return dict(sums)


def percentiles(slices: list[Record]) -> dict[str, int]:
    counts: collections.Counter[int] = collections.Counter()
    for piece in slices:
        counts.update(dict(piece.get("histogram_us", [])))
    everything, seen = counts.total(), 0
    found: dict[str, int] = {}
    for wait in sorted(counts):
        seen += counts[wait]
        for name, part in (("p50_us", 0.5), ("p99_us", 0.99), ("p999_us", 0.999), ("max_us", 1)):
            if seen >= everything * part:
                found.setdefault(name, wait)
    return found


def merge(records: list[Record]) -> Record:
    errors = [f"machine {it['index']}: {error}" for it in records for error in it["errors"]]
    missing = set(range(records[0]["machines"])) - {it["index"] for it in records}
    errors += [f"machine {it} left no record" for it in sorted(missing)]
    if "bare" in records[0]:
        return {"errors": errors, **of_bare([run for it in records for run in it["bare"]])}
    return {"errors": errors, **(of_holdfast(records) if any(it["bench"] for it in records) else {})}


def of_bare(runs: list[Record]) -> Record:
    return {"offered_commits_s": sum(it["offered"] for it in runs), "commits_s": sum(it["commits_s"] for it in runs),
            "median_p50_us": statistics.median(it["p50_us"] for it in runs),
            "median_p99_us": statistics.median(it["p99_us"] for it in runs),
            "worst_p99_us": max(it["p99_us"] for it in runs)}


def of_holdfast(records: list[Record]) -> Record:
    benches, verdicts, stalls, cuts = ([row for it in records for row in it[kind]]
                                       for kind in ("bench", "verify", "stalled", "cuts"))
    seconds = list(zip(*(bench["series"] for bench in benches)))
    stalled, volumes = [sum(it) for it in zip(*stalls)], sum(it["volumes"] for it in benches)

    def stretch(start: int, end: int) -> Record:
        slices = [piece for second in seconds[start:end] for piece in second]
        rate = sum(piece["commits_ended"] for piece in slices) / (end - start)
        return {"from_s": start, "to_s": end, "commits_s": round(rate), **percentiles(slices)}

    def served_after(most_stalled: int) -> int | None:
        return next((n for n, it in enumerate(stalled[faults.SITE_RETURNS:]) if it <= most_stalled), None)

    merged = {
        "servers": records[0]["servers"],
        "volumes": volumes,
        "offered_commits_s": round(sum(it["offered_commits_s"] for it in benches)),
        **stretch(0, len(seconds)),
        "worst_volumes_p99_us": max(it["worst_volume"]["commit"]["p99_us"] for it in benches),
        "longest_stall_us": max(it["longest_stall_us"] for it in benches),
        "latest_start_s": round(max(it["start_unix_s"] for it in benches) - records[0]["at"], 2),
        "generator_busy_percent": max(it["generator_busy_percent"] for it in benches),
        "abandoned_commits": sum(it["abandoned_commits"] for it in benches),
        "clean_flushes": sum(it["clean_flush"]["count"] for it in benches),
        "reads": sum(it["read"]["count"] for it in benches),
        "read_back_bytes": sum(it["read_back_bytes"] for it in benches),
        "proposals": total(it["proposals"] for it in records),
        "verified": {"volumes": len(verdicts), **total(it["counts"] for it in verdicts),
                     "violations": [sum(it) for it in zip(*(it["violations"] for it in verdicts))]},
    }
    if records[0]["is_staged"]:
        ends = [*faults.STAGES.values(), len(seconds)][1:]
        merged |= {
            "stages": {name: stretch(start, end) for (name, start), end in zip(faults.STAGES.items(), ends)},
            "writes_in_caches": total(cuts),
            "served_after_s": {"99% of volumes": served_after(volumes // 100), "all": served_after(0)},
            "before_the_operator": next((it["operator"] for it in records if it["operator"]), None),
        }
    return merged | {"series": [stretch(second, second + 1) for second in range(len(seconds))]}
