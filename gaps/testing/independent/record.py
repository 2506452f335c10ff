"""What the clients write down for the judge, and how a sector names the write that made it.

A *value* is what one 4 KiB block held. It is a write's id if all eight sectors agree, or else a
list of eight ids. ZEROS and GARBAGE stand in for ids, and None means that the read failed, or did
not ask for that sector.
"""

import json
import struct
from dataclasses import dataclass, field

SECTOR, BLOCK = 512, 4096
ZEROS, GARBAGE = 0, -1
NEVER = float("inf")
_STAMP = struct.Struct("<QQ")


def contents(write, offset, length):
    """Each sector repeats the write's id and its own address, so no two are ever alike."""
    sectors = range(offset // SECTOR, (offset + length) // SECTOR)
    return b"".join([_STAMP.pack(write, sector) * 32 for sector in sectors])


def values(data, offset):
    def identify(start, length):
        piece = data[start : start + length]
        write = _STAMP.unpack_from(piece)[0]
        expected = contents(write, offset + start, length) if write else bytes(length)
        return write if piece == expected else GARBAGE

    found = []
    for start in range(-(offset % BLOCK), len(data), BLOCK):
        value = identify(start, BLOCK) if 0 <= start <= len(data) - BLOCK else GARBAGE
        if value == GARBAGE:
            sectors = range(start, start + BLOCK, SECTOR)
            value = [identify(at, SECTOR) if 0 <= at < len(data) else None for at in sectors]
        found.append(value)
    return found


@dataclass
class Request:
    """Runs from just before it was first sent until just after it was answered.

    Requests of one `batch` were sent on one connection, in the order of their ids.
    """

    id: int
    kind: str
    offset: int = 0
    length: int = 0
    fua: bool = False
    start: float = NEVER
    end: float = NEVER
    error: int = 0
    values: list = None
    batch: int = None

    @property
    def succeeded(self):
        return self.end < NEVER and not self.error

    @property
    def blocks(self):
        return range(self.offset // BLOCK, (self.offset + self.length + BLOCK - 1) // BLOCK)

    @property
    def is_aligned(self):
        return self.offset % BLOCK == self.length % BLOCK == 0

    def covers(self, block, sector):
        return self.offset <= block * BLOCK + sector * SECTOR < self.offset + self.length


@dataclass
class Boot:
    """One guest, from reading its whole disk until it stops or its host loses power.

    The origin says what `image`, that first reading, must be: ["blank"], ["snapshot", NAME], or
    ["crash", the index of the boot before]. From `deposed` on, an operator may have taken the guest's
    disk or its unflushed writes by force. From `barred` on, that is certain.
    """

    volume: str
    origin: list
    start: float
    image: list
    requests: list = field(default_factory=list)
    deposed: float = NEVER
    barred: float = NEVER


@dataclass
class Snapshot:
    """Taken of a boot between two times. `images` has each reading of it that was different."""

    boot: int
    start: float
    end: float
    host_survived: bool
    images: list = field(default_factory=list)
    readings: int = 0
    last_reads: list = field(default_factory=list)  # [block, value], read while it was being deleted


@dataclass
class Record:
    boots: list = field(default_factory=list)
    snapshots: dict = field(default_factory=dict)
    joint_snapshots: list = field(default_factory=list)  # [names] that one command took
    outages: list = field(default_factory=list)  # [start, end] with servers in at most one rack
    strict_outages: list = field(default_factory=list)  # the same, with no allowance for word in flight
    full_drives: list = field(default_factory=list)  # [start, end] in which ENOSPC is fair
    loss_accepted: float = NEVER  # from then on EIO is fair
    ruined: list = field(default_factory=list)  # [start, end, volume, block] with no intact copy
    bitmaps: list = field(default_factory=list)  # [time, snapshot, baseline, blocks marked as changed]
    listings: list = field(default_factory=list)  # [time, names expected, names listed]
    troubles: list = field(default_factory=list)  # [time, promise, text], seen by the operator
    rounds: list = field(default_factory=list)  # [time, story]

    def save(self, path):
        with open(path, "w") as file:
            json.dump(self, file, default=vars)

    @staticmethod
    def load(path):
        with open(path) as file:
            record = Record(**json.load(file))
        record.boots = [Boot(**boot) for boot in record.boots]
        for boot in record.boots:
            boot.requests = [Request(**request) for request in boot.requests]
        record.snapshots = {name: Snapshot(**s) for name, s in record.snapshots.items()}
        return record
