"""Stories that damage whatever records a drive's last saved write: its data, its journal block, its shadows and its seals."""

import os
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from signal import SIGSTOP

from cluster import wait_until
from cut_off_stories import last_journal_block
from faults import comes_true, fill, find_blocks, frozen, set_faults, shuffled, start_all_but, story_alone
from record import BLOCK, Request, contents
from workload import MIB, Shape, request
from world import World

SIZE = 4 * MIB
SEALS = [13 * BLOCK, 14 * BLOCK]  # crates/core/store/README.md has the layout.
OPTIONS = {"light_load": True, "servers": 1, "drive_size": "64M", "set": ["manager.urgent-grace=10m"]}


class Drive:
    """The only drive of a server. Each group has a copy on it."""

    def __init__(self, w: World, server: str) -> None:
        self.w, self.server, (self.path,) = w, server, w.cluster.drives(server)

    def declare(self) -> None:
        self.w.cluster.must("drive", "set", self.path, "--tears", self.w.random.choice(["cleanly"] * 3 + ["dirtily"]))

    def remember(self) -> None:
        self.before = Path(self.path).read_bytes()

    def parts(self, write: Request) -> dict[str, list[int]]:
        """Shadows are found as the blocks that have changed, and are neither data nor outside the data area."""
        image, area = Path(self.path).read_bytes(), self.w.data_area
        blocks = {contents(write.id, at, BLOCK) for at in range(write.offset, write.offset + write.length, BLOCK)}
        data = list(find_blocks(self.path, blocks.__contains__))
        changed = [at for at in area if image[at : at + BLOCK] != self.before[at : at + BLOCK] and at not in data]
        return {"data": data, "journal": [last_journal_block(self.path)], "seals": SEALS, "shadows": changed}

    def spoil(self, places: list[int], may_revert: bool) -> str:
        draw = self.w.random
        ways: dict[str, Callable[[int], tuple[int, bytes]]] = {
            "rot": lambda at: (at + 60, b"rot"),
            "rot in any sector": lambda at: (at + draw.randrange(BLOCK - 3), b"rot"),
            "a sector of zeros": lambda at: (at + 512 * draw.choice([0, draw.randrange(8)]), bytes(512)),
            "zeros": lambda at: (at, bytes(BLOCK)),
            "garbage": lambda at: (at, draw.randbytes(BLOCK)),
        }
        if may_revert:
            ways = {"lost": lambda at: (at, self.before[at : at + BLOCK])}
        way = draw.choice(list(ways))
        with open(self.path, "r+b", buffering=0) as file:
            for at in places:
                offset, data = ways[way](at)
                os.pwrite(file.fileno(), data, offset)
        return way


def cut(w: World, *names: str) -> None:
    """Half of the cuts garble sectors, and so belie any drive that is declared to tear cleanly."""
    w.host.lose_power() if "gateway1" in names else None
    w.cluster.must("local", "power-cut", *names, "--seed", w.random.randrange(1 << 32), *["--clean"] * w.chance())
    w.host.regain_power()


def prepare(w: World) -> list[Drive]:
    w.cluster.must("balancer", "pause")
    w.stop_guest("steady")
    w.cluster.must("volume", "delete", "--purge", "steady")
    fill(w, w.new_guest("cold", Shape(SIZE), queues=0))
    drives = [Drive(w, server) for server in w.cluster.named("server")]
    cut(w, *w.cluster.named("server"))
    area = w.cluster.json("drive", "inspect", drives[0].path)["layout"]["data"]
    w.data_area = range(area["start"] * BLOCK, area["end"] * BLOCK, BLOCK)
    return drives


def save_and_cut(w: World, drives: list[Drive]) -> Request:
    """Servers must be stopped. Power goes as soon as a write is saved, and often with the next on its way."""
    cluster, servers = w.cluster, [drive.server for drive in drives]
    for drive in drives:
        drive.declare()
    cluster.start()
    wait_until(w.guests["cold"].is_up, "the guest to boot")
    cluster.wait_healthy()
    time.sleep(1.5)
    blocks = w.random.choice([1, 1, 1, 3, 20, 58, 70])  # The last is too large for a shadow.
    write = request("write", w.random.randrange(256 - blocks) * BLOCK, blocks * BLOCK, fua=True)
    pids = cluster.pids()
    with frozen(w, *cluster.named("manager")):  # So that no later frame follows.
        for drive in drives:
            drive.remember()
        set_faults(w, servers, delay_micros=30_000)
        time.sleep(0.2)
        w.complete("cold", [write])
        if w.chance(0.3):
            w.send("cold", [request("write", write.offset, BLOCK)])
            time.sleep(w.random.uniform(0, 0.08))
        for server in servers:
            os.kill(pids[server], SIGSTOP)
        cut(w, "gateway1", *servers)
        set_faults(w, servers)
    return write


def spoil(w: World, drive: Drive, write: Request, may_revert: bool = False) -> None:
    parts = drive.parts(write)
    chosen = {w.random.choice(["data", "journal"]), *(name for name in parts if w.chance(0.6))}
    for name in sorted(chosen):
        places = parts[name] if w.chance(0.7) else shuffled(w, parts[name])[:1]
        way = drive.spoil(places, may_revert)
        w.cluster.note(f"{drive.server}: {way} in its {name}, at blocks {[at // BLOCK for at in places]}")
        w.reached[f"damaged {name}"] += bool(places)


def await_repairs(w: World) -> None:
    """A block that both drives have lost may give errors until the third is back. The guest has then booted without it."""
    image = w.guests["cold"].machine.boot.image

    def is_repaired(block: int) -> bool:
        with w.during(w.record.ruined, "cold", block):
            w.complete("cold", [read := request("read", block * BLOCK, BLOCK)])
        image[block] = read.values[0] if read.succeeded else None
        return read.succeeded

    for block in [block for block, value in enumerate(image) if value is None]:
        wait_until(partial(is_repaired, block), f"block {block} to be repaired")
        w.reached["errors until the third was back"] += 1


@story_alone(**OPTIONS)
def last_writes_and_their_proofs_rot(w: World) -> None:
    """Again and again, two drives lose any parts of the last saved write, and the third starts last."""
    cluster, drives = w.cluster, prepare(w)
    for _ in range(int(os.environ.get("CUTS", "6"))):
        write = save_and_cut(w, drives)
        intact, liar, other = shuffled(w, drives)
        spoil(w, liar, write, may_revert=w.chance(0.3))
        spoil(w, other, write)
        for _ in range(w.random.choice([0, 0, 1, 2])):  # Cuts in the recovery.
            w.spawn(cluster.start, liar.server, other.server)
            wait_until(lambda: cluster.pids()[other.server] and cluster.pids()[liar.server], "the servers to start")  # noqa: B023
            w.dwell(0.5)
            cut(w, liar.server, other.server)
        w.spawn(start_all_but, w, intact.server)
        w.reached["served by two" if comes_true(w.guests["cold"].is_up, 4) else "waited for the third"] += 1
        cluster.start()
        wait_until(w.guests["cold"].is_up, "the guest to boot")
        await_repairs(w)
        w.do("the volume to be read", w.guests["cold"].read_back)
        cut(w, *cluster.named("server"))
    for drive in drives:
        cluster.must("drive", "set", drive.path, "--tears", "dirtily")


@story_alone(**OPTIONS, ends_stalled=True)
def last_write_and_its_proofs_rot_on_three(w: World) -> None:
    """Every drive loses parts of the write. The group may wait, or the read fail."""
    drives = prepare(w)
    write = save_and_cut(w, drives)
    w.record.loss_accepted = time.monotonic()  # So that the judge allows errors. It allows no older data.
    for drive in drives:
        spoil(w, drive, write)
    w.spawn(w.cluster.start)
    w.reached["served" if comes_true(w.guests["cold"].is_up, 10) else "waited"] += 1
