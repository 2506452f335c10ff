"""Clients of a volume, and the record of what each of its blocks may hold."""

import importlib
import itertools
import socket
import sys
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "independent"))
nbd_client = importlib.import_module("nbd_client")
vhost_client = importlib.import_module("vhost_client")

BLOCK = 4096
ZEROS = ""


def contents(tag: str, block: int) -> bytes:
    """It names its write and its place, and compresses well. The test has the same rule."""
    line = f"{tag} {block}\n".encode() if tag else b"\0"
    return (line * BLOCK)[:BLOCK]


@dataclass
class Model:
    """The tags that each block may hold. A block that is not listed holds zeros."""

    blocks: int
    with_memory: dict[int, set[str]] = field(default_factory=dict)
    without_memory: dict[int, set[str]] = field(default_factory=dict)

    def sent(self, tag: str, blocks: range) -> None:
        for allowed, block in itertools.product((self.with_memory, self.without_memory), blocks):
            allowed[block] = allowed.get(block, {ZEROS}) | {tag}

    def answered(self, tag: str, blocks: range) -> None:
        self.with_memory.update({block: {tag} for block in blocks})

    def saved(self) -> None:
        self.without_memory = dict(self.with_memory)

    def copy(self) -> "Model":
        return replace(self, with_memory=dict(self.with_memory), without_memory=dict(self.without_memory))

    def runs(self) -> list[tuple[int, list[str], list[str]]]:
        """From the first block to the last: how many, and their tags with and without the memory."""
        each = (
            (sorted(self.with_memory.get(block, {ZEROS})), sorted(self.without_memory.get(block, {ZEROS})))
            for block in range(self.blocks)
        )
        return [(len(list(run)), *tags) for tags, run in itertools.groupby(each)]


class Disk:
    """One client, with one request at a time. A request that fails raises OSError."""

    def __init__(self, model: Model, link: socket.socket, export: str | None, write_through: bool = False) -> None:
        """Without an export, it speaks vhost-user."""
        self.model, self.link, self.write_through = model, link, write_through
        self._send: Callable[[str, int, int, bytes], None]
        self._receive: Callable[[int], Any]
        if export is None:
            ring = vhost_client.Ring()
            ring.connect(link)
            self._send = lambda kind, offset, length, data: ring.offer(0, kind, offset, length, data)
            self._receive = lambda _: ring.receive()
        else:
            nbd = nbd_client.Connection(link, export)
            self._send = lambda kind, offset, length, data: nbd.send(0, kind, offset, length, data=data)
            self._receive = lambda length: nbd.receive({0: length})

    def call(self, kind: str, first: int = 0, count: int = 0, data: bytes = b"") -> None:
        self._send(kind, first * BLOCK, count * BLOCK, data)
        _, error, _ = self._receive(count * BLOCK if kind == "read" else 0)
        if error:
            raise OSError(error, f"a {kind} failed")

    def write(self, tag: str, first: int, count: int) -> None:
        """Writing ZEROS trims."""
        blocks = range(first, first + count)
        self.model.sent(tag, blocks)
        if tag == ZEROS:
            self.call("trim", first, count)
        else:
            self.call("write", first, count, b"".join(contents(tag, block) for block in blocks))
        self.model.answered(tag, blocks)
        if self.write_through:
            self.model.saved()

    def flush(self) -> None:
        if not self.write_through:
            self.call("flush")
            self.model.saved()

    def scatter(self, tag: str, start: int, count: int = 8) -> None:
        """Saves a few blocks in every MiB, so that many groups hold some."""
        for first in range(start, self.model.blocks - count, 256):
            self.write(tag, first, count)
        self.flush()
