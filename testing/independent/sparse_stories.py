"""A story about huge volumes that hold little. The record has no room for them, so it judges for itself."""

import json
import os
import re
import socket
import subprocess
import time
from dataclasses import dataclass, field

from cluster import GONE, PATIENCE
from faults import any_server, shuffled, story_alone
from hosting_stories import expect
from nbd_client import Connection
from record import BLOCK
from workload import MIB
from world import World

GIB = 1 << 30
STEPS = [33 * MIB, 256 * MIB + BLOCK, GIB, 2 * GIB - 512, 4 * GIB - MIB, 4 * GIB - BLOCK]


@dataclass
class Disk:
    """What a volume or a snapshot must hold. Trimmed blocks are here as zeros."""

    name: str
    size: int
    blocks: dict[int, bytes] = field(default_factory=dict)

    def copy(self, name: str) -> "Disk":
        return Disk(name, self.size, dict(self.blocks))

    def differences(self, other: "Disk | None") -> list[int]:
        theirs = other.blocks if other else {}
        return [at for at in {*self.blocks, *theirs} if self.blocks.get(at, bytes(BLOCK)) != theirs.get(at, bytes(BLOCK))]


def connect(w: World, name: str, context: str | None = None) -> Connection:
    export, path = re.search(r"///(.*)\?socket=(\S*)", w.cluster.insist("volume", "uri", name).stdout).groups()
    link = socket.socket(socket.AF_UNIX)
    link.settimeout(PATIENCE)
    link.connect(path)
    return Connection(link, export, context=context)


def scribble(w: World, disk: Disk) -> None:
    """At the edges of objects, of requests and of the disk, and anywhere."""
    draw = w.random
    places = [disk.size - BLOCK] * w.chance() + [0] * w.chance(0.3)
    for _ in range(draw.choice([1, 2, 6])):
        unit = draw.choice([BLOCK, MIB, 32 * MIB, GIB, 4 * GIB - MIB])
        places.append((draw.randrange(0, disk.size, unit) + draw.choice([0, -BLOCK])) % disk.size)
    places += [(at + draw.choice([1, 31, 32, 33, 64]) * MIB) % disk.size for at in places if w.chance(0.2)]
    trims = draw.sample(list(disk.blocks), min(len(disk.blocks), draw.choice([0, 1])))
    with connect(w, disk.name) as link:
        for at, data in [*((at, b"") for at in trims), *((at, os.urandom(BLOCK)) for at in places)]:
            link.send(0, "write" if data else "trim", at, BLOCK, True, data)
            expect(w, not link.receive({})[1], "errors", f"{disk.name} refused a change at {at}")
            disk.blocks[at] = data or bytes(BLOCK)


def check_map(w: World, disk: Disk, baseline: Disk | None) -> None:
    """Readers ask in steps of several lengths, from the start, and from anywhere up to a block that they must find."""
    wanted = [at for at in disk.differences(baseline) if at < disk.size]
    context = f"qemu:dirty-bitmap:{baseline.name.split('@')[1]}" if baseline else "base:allocation"
    ranges = [(0, disk.size)] * 2
    ranges += [(max(0, at - w.random.randrange(0, 8 * GIB, BLOCK)), at + BLOCK) for at in shuffled(w, wanted)]
    with connect(w, disk.name, context) as link:
        for start, end in ranges:
            step = w.random.choice([it for it in STEPS if (end - start) // it < 3000] or STEPS[-1:])
            if (extents := link.extents(start, end, step)) is None:
                return w.complain("errors", f"{disk.name} gave no {context}")
            found = [(at, at + length) for at, length, flags in extents if bool(flags & 1) == bool(baseline)]
            missed = [at for at in wanted if start <= at < end and not any(a <= at < b for a, b in found)]
            expect(w, not missed, "bitmaps", f"{context} of {disk.name} misses {missed}, in steps of {step} from {start}")
            w.reached["maps"] += 1


def check_copies(w: World, disk: Disk) -> None:
    cluster, image = w.cluster, w.cluster.folder.parent / "image.qcow2"
    (volume, _), place = disk.name.split("@"), f"file://{cluster.folder.parent}/backups"
    cluster.insist("backup", "create", disk.name, "--to", place)
    cluster.insist("backup", "restore", volume, copy := w.new_name("restored"), "--from", place)
    with connect(w, copy) as link:
        for at, data in disk.blocks.items():
            link.send(0, "read", at, BLOCK)
            expect(w, link.receive({0: BLOCK})[2] == data, "backups", f"the backup of {disk.name} is wrong at {at}")
    cluster.insist("volume", "delete", copy, "--force", "--purge", "--with-snapshots", done=GONE)
    cluster.insist("volume", "export", disk.name, image)
    extents = json.loads(subprocess.check_output(["qemu-img", "map", "--output=json", image]))
    with open(image, "rb") as file:
        for at, data in disk.blocks.items():
            (extent,) = [it for it in extents if it["start"] <= at < it["start"] + it["length"]]
            held = os.pread(file.fileno(), BLOCK, extent["offset"] + at - extent["start"]) if extent["data"] else b""
            expect(w, held.ljust(BLOCK, b"\0") == data, "imports", f"the export of {disk.name} is wrong at {at}")
    image.unlink()
    w.reached["backups and exports"] += 1


@story_alone(light_load=True, servers=1, pool="slow=2ms", pause=0.1)
def sparse_snapshots(w: World) -> None:
    """No map, backup or export may have a hole where there is data, amid clones, growth, merges, flattenings and moves."""
    cluster, deadline = w.cluster, time.monotonic() + int(os.environ.get("SECONDS_TO_PLAY", "60"))
    while time.monotonic() < deadline:
        size = w.random.choice([300 * MIB, 5 * GIB, 9 * GIB, 70 * GIB, 3000 * GIB]) + w.random.choice([0, 1, 255, 257]) * BLOCK
        disk, kept = Disk(w.new_name("thin"), size), []
        cluster.must("volume", "create", disk.name, "--size", size)
        volumes = [disk.name]
        for _ in range(5):
            if w.chance(0.3):
                disk.size += w.random.choice([BLOCK, 40 * MIB, 6 * GIB + BLOCK])
                cluster.insist("volume", "resize", disk.name, "--size", disk.size)
            scribble(w, disk)
            kept.append(latest := disk.copy(f"{disk.name}@{w.new_name('s')}"))
            cluster.must("snapshot", "create", latest.name)
            check_map(w, latest, None)
            commands = [
                ["volume", "move", w.random.choice(volumes), "--pool", w.random.choice(["slow", "default"]), "--no-wait"],
                ["volume", "flatten", disk.name],
                ["local", "power-cut", any_server(w)],
            ]
            if len(kept) > 2:
                commands = w.random.choice([commands, [["snapshot", "delete", kept.pop(0).name]]])
            words = w.random.choice(commands)
            meanwhile = w.spawn(lambda words: (w.dwell(0.5), cluster.run(*words), cluster.start()), words)
            w.reached[" ".join(words[:2])] += 1
            for snapshot in shuffled(w, kept)[:2]:
                check_map(w, snapshot, w.random.choice([None, *(it for it in kept if it is not snapshot)]))
            check_copies(w, latest)
            meanwhile.join()
            check_map(w, latest, None)
            check_map(w, disk, None)
            if w.chance(0.4):
                disk, kept = latest.copy(w.new_name("clone")), []
                cluster.insist("volume", "clone", latest.name, disk.name, "--pool", w.random.choice(["slow", "default"]))
                volumes.append(disk.name)
                w.reached["clones"] += 1
        for name in reversed(volumes):
            cluster.insist("volume", "delete", name, "--force", "--purge", "--with-snapshots", done=GONE)
