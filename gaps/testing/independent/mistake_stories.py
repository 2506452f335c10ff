"""Stories in which somebody who works on the machines moves or mistypes something."""

import json
import os
import re
import time

from faults import (
    adopt,
    by_hand,
    destroy,
    destroy_two_racks,
    extra_volume,
    fill,
    find_blocks,
    frozen,
    shuffled,
    story_alone,
)
from record import BLOCK, contents
from workload import MIB, cover


def all_drives(w):
    return [drive for server in w.cluster.named("server") for drive in w.cluster.drives(server)]


def racks_holding(w, writes):
    """By each write's id. The servers stand still meanwhile, or a copy could move to a drive that has been searched."""
    firsts = {contents(write.id, write.offset, BLOCK): write.id for write in writes}
    racks, servers = {write.id: set() for write in writes}, w.cluster.named("server")
    with frozen(w, *servers):
        for server in servers:
            for drive in w.cluster.drives(server):
                with open(drive, "rb") as file:
                    for offset in find_blocks(drive, firsts.__contains__):
                        racks[firsts[os.pread(file.fileno(), BLOCK, offset)]].add(w.cluster.layout[server]["rack"])
    return racks


def expect_racks(w, writes, least):
    for write, racks in racks_holding(w, writes).items():
        if len(racks) < least:
            w.complain("5", f"write {write} was saved only in {racks}")


@story_alone(light_load=True, drives=2)
def drives_change_racks(w):
    """With the power off, drives are put back into any bays of any racks. No write may then be saved in one rack alone."""
    cluster = w.cluster
    with extra_volume(w, "cold", 48 * MIB) as guest:
        fill(w, guest)
        w.cut("--servers") if w.chance() else w.cut_site()
        bays = w.random.sample(all_drives(w), w.random.choice([2, 4, len(all_drives(w))]))
        cluster.note(f"the drives in {bays} move on by one")
        for source, target in zip([*bays, f"{bays[0]}.moving"], [f"{bays[0]}.moving", *bays]):
            os.rename(source, target)
        adopt(w, bays)
        cluster.start()
        w.expect_service("from drives that have moved")
        if w.chance():
            cluster.wait_healthy()
        writes = fill(w, guest, 12 * MIB)
        least = 2 if cluster.run("wait", "healthy", "--timeout", "1s").returncode else 3
        expect_racks(w, writes, least)
        dark = shuffled(w, cluster.racks)[1:]
        w.cut(*[server for rack in dark for server in cluster.named("server", rack)])
        w.outage(3)
        cluster.start()
        cluster.wait_healthy()
        expect_racks(w, writes, 3)
        destroy_two_racks(w)


@story_alone(light_load=True)
def servers_change_places(w):
    """After a cut, servers have each other's addresses, and some are in each other's racks."""
    cluster, file = w.cluster, w.cluster.folder / "layout.json"
    with extra_volume(w, "cold", 48 * MIB) as guest:
        fill(w, guest)
        for _ in range(2):
            w.cut("--servers")
            layout = json.loads(file.read_text())
            servers = [member for member in layout["members"] if member["role"] == "server"]
            for key in ["addresses", "rack"][: w.random.randint(1, 2)]:
                for server, value in zip(servers, shuffled(w, [server[key] for server in servers])):
                    server[key] = value
            file.write_text(json.dumps(layout, indent=2))
            cluster.note(f"the servers are now {servers}")
            cluster.start()
            cluster.read_layout()
            w.expect_service("from servers that have changed places")
            cluster.wait_healthy()
        destroy_two_racks(w)


def file_with_another_key(w):
    text, path = (w.cluster.folder / "cluster.toml").read_text(), w.cluster.folder / "mistyped.toml"
    path.write_text(re.sub(r'(checksum = ".*)(.)"', lambda it: f'{it[1]}{"1" if it[2] == "0" else "0"}"', text))
    assert path.read_text() != text
    return path


@story_alone(light_load=True, servers=1)
def wrong_key(w):
    """One process at a time has a cluster file with another checksum key. It need not work, but must ruin nothing."""
    cluster, file = w.cluster, file_with_another_key(w)
    with extra_volume(w, "cold", 24 * MIB) as guest:
        fill(w, guest)
        for name in shuffled(w, ["gateway1", "manager1", "server1", "server2"]):
            cluster.kill(name)
            if name == "server2":
                destroy(w, name)
            settings = cluster.folder / f"{name}-mistyped.toml"
            settings.write_text(open(cluster.layout[name]["config"]).read().replace("cluster.toml", file.name))
            with by_hand(w, "--cluster", file, cluster.layout[name]["role"], "--config", settings):
                w.send("cold", *cover("write", 4 * MIB))
                time.sleep(8)
                cluster.run("status")
            cluster.start()
            w.expect_service(f"once {name} has the right key")
            cluster.wait_healthy()
            cluster.must("scrub", "--wait")
