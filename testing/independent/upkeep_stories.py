"""Stories about faults that strike while groups change their members or their leads by plan."""

import os

from faults import any_server, comes_true, frozen, restart_gateway, set_faults, shuffled, start_all_but, story_alone
from workload import DENSE, spread
from world import World


def strike(w: World) -> None:
    cluster = w.cluster
    two = [any_server(w, rack) for rack in shuffled(w, cluster.racks)[:2]]

    def freeze(*names: str) -> None:
        with frozen(w, *names):
            w.dwell(1)

    faults = {
        "site cuts": w.cut_site,
        "cuts of all servers": lambda: w.cut("--servers"),
        "cuts of one server": lambda: w.cut(two[0]),
        "cuts of two servers": lambda: w.cut(*two),
        "cuts of a rack": lambda: w.cut("--rack", w.random.choice(cluster.racks)),
        "frozen servers": lambda: freeze(two[0]),
        "frozen gateways": lambda: freeze("gateway1"),
        "restarted gateways": lambda: restart_gateway(w),
        "killed managers": lambda: cluster.kill(*cluster.named("manager")),
    }
    name = w.random.choice(list(faults))
    faults[name]()
    w.reached[name] += 1
    if w.chance(0.4):  # The groups must judge what happened without one server.
        w.spawn(start_all_but, w, any_server(w))
        probe = w.probe("write", "flush", "read")
        comes_true(lambda: not probe.is_alive(), 4)
        if w.chance():
            w.cut_site()
    cluster.start()


@story_alone(drives=2)
def faults_amid_upkeep(w: World) -> None:
    """Each fault comes just after an operator's step. One slow server draws the changes out."""
    cluster = w.cluster
    for _ in range(int(os.environ.get("CUTS", "6"))):
        place = w.random.choice([["--rack", w.random.choice(cluster.racks)], ["--server", any_server(w)]])
        steps = [["maintenance", "start", *place, "--for", "10m"], ["maintenance", "end", *place]]
        if place[0] == "--server" and w.chance():
            steps = [["drain", *place], ["drain", *place, "--cancel"]]
        for step in steps:
            set_faults(w, slow := [any_server(w)], delay_micros=w.random.choice([0, 5_000, 15_000]))
            asking = w.spawn(cluster.run, *step)
            w.send("idle", spread("write", DENSE.size))
            w.dwell(1.5 if step[0] == "drain" else 0.4)
            strike(w)
            set_faults(w, slow)
            asking.join()
        cluster.insist(*steps[-1])
        w.settle()
