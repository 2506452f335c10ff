"""What guests ask of their disks."""

import itertools
from dataclasses import dataclass

from record import BLOCK, SECTOR, Request

MIB = 1 << 20
_ids = itertools.count(1)


def request(kind, offset=0, length=0, fua=False):
    return Request(next(_ids), kind, offset, length, fua)


def cover(kind, size):
    """Batches that send a request of this kind to all of a volume, and then flush."""
    return [*([request(kind, offset, MIB)] for offset in range(0, size, MIB)), [request("flush")]]


def spread(kind, size, within=MIB // 2):
    """One batch, with a request for one block of every mebibyte, and so for many groups."""
    return [request(kind, offset, BLOCK) for offset in range(within, size, MIB)]


@dataclass
class Shape:
    """A guest uses `size` bytes of its volume. With a stride above 1, their blocks lie that far apart."""

    size: int
    stride: int = 1

    def place(self, offset):
        return offset // BLOCK * self.stride * BLOCK + offset % BLOCK

    def blocks(self, offset, length):
        """The guest's blocks that lie wholly in this part of the volume."""
        step = self.stride * BLOCK
        return range((offset + step - 1) // step, (offset + length - BLOCK) // step + 1)


DENSE = Shape(8 * MIB)


class Workload:
    """Draws requests at random. A share of them, `unaligned`, cut across blocks."""

    def __init__(self, shape, unaligned, random):
        self.shape, self.unaligned, self.random, self.log_end = shape, unaligned, random, 0

    def draw(self, flushing):
        """Half of the requests fall on a few blocks around the ends of objects, and so overlap."""
        draw, blocks = self.random, self.shape.size // BLOCK
        if draw.random() < self.unaligned:
            return self._draw_unaligned(flushing)
        crowded = draw.random() < 0.5
        block = 256 * draw.randint(1, 3) + draw.randint(-6, 2) if crowded else draw.randrange(blocks)
        longest = blocks - block if self.shape.stride == 1 else 1
        length = min(draw.choice([1, 1, 1, 1, 2, 4, 8, 32]), longest) * BLOCK
        kinds = {"read": 35, "write": 42, "sectors": 5, "trim": 2, "zero": 1, "flush": 15 * flushing}
        kind = draw.choices(list(kinds), list(kinds.values()))[0]
        if kind == "flush":
            return request(kind)
        if kind == "sectors":
            first = draw.randrange(1, 8)
            return request("write", block * BLOCK + first * SECTOR, draw.randint(1, 8 - first) * SECTOR)
        return request(kind, block * BLOCK, length, kind == "write" and flushing and draw.random() < 0.1)

    def _draw_unaligned(self, flushing):
        """Appends to a log, or begins and ends at any sector: mostly among the crowded blocks.

        Trims keep to the end of a fourth object, since the judge can prove less about the blocks that they cut.
        """
        draw = self.random
        kind = draw.choices(["append", "write", "read", "trim", "zero"], [30, 40, 24, 3, 3])[0]
        length = draw.choice([1, 2, 3, 7, 8, 9, 16, 21, 67]) * SECTOR
        end_of_object = 4 if kind in ("trim", "zero") else draw.randint(1, 4)
        offset = (end_of_object * MIB + draw.randint(-48, 16) * SECTOR) % self.shape.size
        if kind == "append":
            kind, offset = "write", self.log_end
        elif kind in ("write", "read") and draw.random() < 0.4:
            offset = draw.randrange(0, self.shape.size, SECTOR)
        room = self.shape.size - offset if self.shape.stride == 1 else BLOCK - offset % BLOCK
        length = min(length, room)
        if offset == self.log_end:
            self.log_end = (offset + length) % self.shape.size
        return request(kind, offset, length, kind == "write" and flushing and draw.random() < 0.2)
