"""A virtio-blk driver with one split ring, and the part of QEMU that describes it over vhost-user."""

import ctypes
import errno
import mmap
import os
import random
import select
import socket
import struct
from itertools import pairwise

from record import BLOCK, SECTOR

TYPES = {"read": 0, "write": 1, "flush": 4, "identify": 8, "trim": 11, "zero": 13}
ENTRIES, SLOTS = 128, 42  # A request takes one slot of memory, and up to three of the ring's entries.
DESCRIPTORS, AVAILABLE, USED, FIRST_SLOT = 0, BLOCK, 2 * BLOCK, 3 * BLOCK
STATUS, DATA, TABLE = 16, BLOCK, BLOCK + (1 << 20)  # A slot begins with the request's header.
SLOT_BYTES = TABLE + 4 * BLOCK
MEMORY_BYTES, QEMU_ADDRESS = FIRST_SLOT + SLOTS * SLOT_BYTES, 0x7F00_0000_0000
HAS_NEXT, DEVICE_WRITES, INDIRECT = 1, 2, 4

GET_FEATURES, SET_FEATURES, SET_OWNER, SET_MEMORY = 1, 2, 3, 5
SET_SIZE, SET_ADDRESSES, SET_BASE, GET_BASE, SET_KICK, SET_CALL = range(8, 14)
GET_PROTOCOL_FEATURES, SET_PROTOCOL_FEATURES, ENABLE = 15, 16, 18
FEATURES = 1 << 9 | 1 << 13 | 1 << 14 | 1 << 30 | 1 << 32  # Flush, discard, zeroes, protocol features, version 1
PROTOCOL_FEATURES = 1 << 0 | 1 << 9  # Several queues, configuration

Buffer = tuple[int, int, int]  # Its address, its length and its flags.


class Ring:
    """It outlives its connections. As QEMU does, it describes itself to each and offers nothing again."""

    scatters = False  # Whether every ring cuts its requests' data into hundreds of segments, in an indirect table.

    def __init__(self):
        self.file = os.memfd_create("guest")
        os.ftruncate(self.file, MEMORY_BYTES)
        self.memory = mmap.mmap(self.file, MEMORY_BYTES)
        # These are shared with the gateway, so each access must be a single load or store.
        self.offered, self.used = (ctypes.c_uint16.from_buffer(self.memory, at + 2) for at in (AVAILABLE, USED))
        # A guest that runs changes its memory, which is all that may show that after a redial.
        self.interrupts = ctypes.c_uint64.from_buffer(self.memory, AVAILABLE - 8)
        self.kick, self.call = os.eventfd(0, os.EFD_NONBLOCK), os.eventfd(0, os.EFD_NONBLOCK)
        self.socket, self.collected, self.waiting = None, 0, {}

    def connect(self, link):
        self.socket = link
        features = self._ask(GET_FEATURES)
        self._say(SET_PROTOCOL_FEATURES, "Q", self._ask(GET_PROTOCOL_FEATURES) & PROTOCOL_FEATURES)
        self._say(SET_OWNER)
        self._say(SET_FEATURES, "Q", features & (FEATURES | self.scatters << 28))
        self._say(SET_MEMORY, "IIQQQQ", 1, 0, 0, MEMORY_BYTES, QEMU_ADDRESS, 0, files=[self.file])
        self._say(SET_SIZE, "II", 0, ENTRIES)
        self._say(SET_BASE, "II", 0, self.used.value)
        self._say(SET_ADDRESSES, "IIQQQQ", 0, 0, *(QEMU_ADDRESS + at for at in (DESCRIPTORS, USED, AVAILABLE)), 0)
        self._say(SET_CALL, "Q", 0, files=[self.call])
        self._say(SET_KICK, "Q", 0, files=[self.kick])
        self._say(ENABLE, "II", 0, 1)
        os.eventfd_write(self.kick, 1)

    def stop(self):
        """As when the guest is paused or migrated. The answer means that its writes are saved."""
        self._ask(GET_BASE, "II", 0, 0)

    def has_room(self):
        return len(self.waiting) < SLOTS

    def offer(self, handle, kind, offset, length, data):
        slot = random.choice([slot for slot in range(SLOTS) if slot not in self.waiting])
        base, head = FIRST_SLOT + slot * SLOT_BYTES, 3 * slot
        is_answer = kind in ("read", "identify")
        if kind in ("trim", "zero"):
            data, offset = struct.pack("<QII", offset // SECTOR, length // SECTOR, 0), 0
        elif is_answer:
            data = b"\xa5" * (length or 20)
        struct.pack_into("<IIQB", self.memory, base, TYPES[kind], 0, offset // SECTOR, 0xFF)
        self.memory[base + DATA : base + DATA + len(data)] = data
        buffers = [(base, STATUS, HAS_NEXT)]
        buffers += [(base + DATA, len(data), HAS_NEXT | DEVICE_WRITES * is_answer)] if data else []
        buffers.append((base + STATUS, 1, DEVICE_WRITES))
        if self.scatters and kind in ("read", "write") and data:
            buffers = [self._scatter(base + TABLE, *buffers)]
        for index, buffer in enumerate(buffers, head):
            struct.pack_into("<QIHH", self.memory, DESCRIPTORS + 16 * index, *buffer, index + 1)
        struct.pack_into("<H", self.memory, AVAILABLE + 4 + 2 * (self.offered.value % ENTRIES), head)
        self.waiting[slot] = handle, length if kind == "read" else 0
        self.offered.value += 1
        os.eventfd_write(self.kick, 1)

    def _scatter(self, table: int, header: Buffer, data: Buffer, status: Buffer) -> Buffer:
        start, length, flags = data
        segments = min(length, random.choice([253, 254, 255, 256, 600, 1022]))
        edges = [0, *sorted(random.sample(range(1, length), segments - 1)), length]
        chain = [header, *((start + at, end - at, flags) for at, end in pairwise(edges)), status]
        for index, buffer in enumerate(chain):
            struct.pack_into("<QIHH", self.memory, table + 16 * index, *buffer, index + 1)
        return table, 16 * len(chain), INDIRECT

    def receive(self):
        """Returns the next answer's handle, errno and data. Raises OSError if the gateway goes first."""
        poll = select.poll()
        poll.register(self.call, select.POLLIN)
        poll.register(self.socket, select.POLLIN)
        while self.collected == self.used.value:
            if self.call in dict(poll.poll()):
                self.interrupts.value += os.eventfd_read(self.call)
            elif self.collected == self.used.value:
                raise ConnectionResetError
        (head,) = struct.unpack_from("<I", self.memory, USED + 4 + 8 * (self.collected % ENTRIES))
        self.collected = (self.collected + 1) & 0xFFFF
        assert head % 3 == 0 and head // 3 in self.waiting, f"descriptor {head} was answered, but is not waiting"
        base, (handle, length) = FIRST_SLOT + head // 3 * SLOT_BYTES, self.waiting.pop(head // 3)
        if self.memory[base + STATUS]:
            return handle, errno.EIO, b""
        return handle, 0, self.memory[base + DATA : base + DATA + length]

    def __del__(self):
        for file in (self.file, self.kick, self.call):
            os.close(file)

    def _say(self, code, layout="", *fields, files=()):
        body = struct.pack(f"<{layout}", *fields)
        socket.send_fds(self.socket, [struct.pack("<III", code, 1, len(body)) + body], files)

    def _ask(self, *message):
        self._say(*message)
        answer = self.socket.recv(20, socket.MSG_WAITALL)
        if len(answer) < 20:
            raise ConnectionResetError
        return struct.unpack("<12xQ", answer)[0]
