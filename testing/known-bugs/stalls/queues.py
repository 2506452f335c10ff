"""A running vhost-user guest with several queues, as QEMU gives one that has several processors."""

import ctypes
import mmap
import os
import socket
import struct
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.append("testing/independent")
import vhost_client as v

K, ENTRIES, SLOTS = 4096, 1024, 256
AVAILABLE, USED, FIRST_SLOT = 4 * K, 5 * K, 8 * K
QUEUE_BYTES = FIRST_SLOT + SLOTS * 2 * K


class Guest(v.Ring):
    def __init__(self, uri, queues):
        self.path, self.bytes = uri.split("socket=")[1][:-4] + "vblk", queues * QUEUE_BYTES
        self.file = os.memfd_create("guest")
        os.ftruncate(self.file, self.bytes)
        self.memory, self.call = mmap.mmap(self.file, self.bytes), os.eventfd(0, os.EFD_NONBLOCK)
        self.kicks = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(queues)]
        self.calls = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(queues)]
        threading.Thread(target=self.tick, daemon=True).start()
        self.dial()

    def __del__(self):
        pass

    def tick(self):
        while True:
            struct.pack_into("<d", self.memory, FIRST_SLOT - 8, time.time())
            time.sleep(0.01)

    def index(self, queue, ring):
        return ctypes.c_uint16.from_buffer(self.memory, queue * QUEUE_BYTES + ring + 2)

    def dial(self):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(self.path)
        features = self._ask(v.GET_FEATURES)
        self._say(v.SET_PROTOCOL_FEATURES, "Q", self._ask(v.GET_PROTOCOL_FEATURES) & v.PROTOCOL_FEATURES)
        self._say(v.SET_OWNER)
        self._say(v.SET_FEATURES, "Q", features & v.FEATURES)
        self._say(v.SET_MEMORY, "IIQQQQ", 1, 0, 0, self.bytes, v.QEMU_ADDRESS, 0, files=[self.file])
        for queue, kick in enumerate(self.kicks):
            base = v.QEMU_ADDRESS + queue * QUEUE_BYTES
            self._say(v.SET_SIZE, "II", queue, ENTRIES)
            self._say(v.SET_BASE, "II", queue, self.index(queue, USED).value)
            self._say(v.SET_ADDRESSES, "IIQQQQ", queue, 0, base, base + USED, base + AVAILABLE, 0)
            self._say(v.SET_CALL, "Q", queue, files=[self.calls[queue]])
            self._say(v.SET_KICK, "Q", queue, files=[kick])
        for queue, kick in enumerate(self.kicks):
            self._say(v.ENABLE, "II", queue, 1)
            os.eventfd_write(kick, 1)

    def offer(self, queue, kind, offset=0, data=b"", length=K):
        """Returns a function that gives the status and the data once there is an answer. Slots are used in turn."""
        ring, offered = queue * QUEUE_BYTES, self.index(queue, AVAILABLE)
        slot = offered.value % SLOTS
        base = ring + FIRST_SLOT + slot * 2 * K
        if kind == "trim":
            data, offset = struct.pack("<QII", offset // 512, length // 512, 0), 0
        elif kind == "read":
            data = b"\xa5" * K
        struct.pack_into("<IIQB", self.memory, base, v.TYPES[kind], 0, offset // 512, 0xFF)
        self.memory[base + K : base + K + len(data)] = data
        middle = [(base + K, len(data), v.HAS_NEXT | v.DEVICE_WRITES * (kind == "read"))] if data else []
        for at, buffer in enumerate([(base, 16, v.HAS_NEXT), *middle, (base + 16, 1, v.DEVICE_WRITES)], 3 * slot):
            struct.pack_into("<QIHH", self.memory, ring + 16 * at, *buffer, at + 1)
        struct.pack_into("<H", self.memory, ring + AVAILABLE + 4 + 2 * (offered.value % ENTRIES), 3 * slot)
        offered.value += 1
        os.eventfd_write(self.kicks[queue], 1)
        return lambda: self.memory[base + 16] != 0xFF and (self.memory[base + 16], self.memory[base + K : base + 2 * K])
