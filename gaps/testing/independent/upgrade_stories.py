"""A story with two releases. `scripts/check-upgrade --build-only` makes the second, and HOLDFAST_NEXT names it."""

import os
from pathlib import Path

from cluster import PATIENCE
from faults import lose_and_rebuild_map, require, story_alone
from hosting_stories import expect, refused
from world import World


@story_alone()
def two_releases(w: World) -> None:
    """docs/guides/upgrading.md: most of the way up, back, and up for good. The power fails while releases are mixed."""
    require(program := os.environ.get("HOLDFAST_NEXT"), "HOLDFAST_NEXT names no program of the next release")
    cluster, upgraded, patiently = w.cluster, set(), ["--timeout", f"{PATIENCE}s"]
    new_path = f"{Path(program).resolve(strict=True).parent}:{cluster.environment['PATH']}"
    old = cluster.json("upgrade", "status")["active_release"]

    def start(names: list[str]) -> None:
        builds = [(set(names) - upgraded, []), (set(names) & upgraded, ["env", f"PATH={new_path}"])]
        for command in [cluster.spawn("local", "start", *some, through=way) for some, way in builds if some]:
            cluster.note(f"{command.args}: {command.communicate()}")

    def swap(names: list[str]) -> None:
        cluster.must("wait", "control-plane", *patiently)
        is_planned = names[0] in cluster.named("server") and w.chance()
        rack = ["--rack", cluster.layout[names[0]]["rack"]]
        if is_planned:
            cluster.must("maintenance", "start", *rack, "--for", "30m")
        cluster.must("local", "stop", *names) if is_planned else cluster.kill(*names)
        upgraded.symmetric_difference_update(names)
        start(names)
        if is_planned:
            cluster.must("maintenance", "end", *rack)
        cluster.wait_healthy()

    def cut() -> None:
        w.cut_site()
        start(list(cluster.layout))
        w.settle()
        releases = [process["release"] for process in cluster.json("upgrade", "status")["processes"]]
        expect(w, releases.count(old + 1) == len(upgraded), "upgrades", f"{upgraded} are new, but it lists {releases}")

    steps = [[manager] for manager in cluster.named("manager")]
    steps += [cluster.named("server", rack) for rack in cluster.racks] + [cluster.named("gateway")]
    part = [*steps[:-2], steps[-1]]
    for names in part:
        swap(names)
    refused(w, "upgrades", "upgrade", "finish")
    cut()
    for names in part:
        swap(names)
    cut()
    for names in steps:
        swap(names)
    cluster.environment["PATH"] = new_path
    cluster.insist("upgrade", "finish")
    cut()
    lose_and_rebuild_map(w)
    active = cluster.json("upgrade", "status")["active_release"]
    expect(w, active == old + 1, "upgrades", f"release {active} is active after the upgrade was finished")
