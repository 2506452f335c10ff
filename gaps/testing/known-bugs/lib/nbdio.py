"""A tiny NBD client. Every 4 KiB block carries a tag and its own offset."""

import collections
import random
import sys
import time

import nbd


def block(tag, off):
    return (("%s@%d;" % (tag, off)).encode().ljust(32, b".")) * 128


def connect(uri):
    h = nbd.NBD()
    h.connect_uri(uri)
    return h


M = 1 << 20
cmd, uri, a = sys.argv[1], sys.argv[2], sys.argv[3:]
h = connect(uri)
if cmd == "fill":  # TAG FIRST_MIB MIBS
    errs = collections.Counter()
    for m in range(int(a[1]), int(a[1]) + int(a[2])):
        try:
            h.pwrite(b"".join(block(a[0], m * M + i * 4096) for i in range(256)), m * M)
        except nbd.Error as e:
            errs[e.errno] += 1
    h.flush()
    print(f"fill {a[0]}: {a[2]} MiB, flush OK, failed MiB: {dict(errs) or 0}")
elif cmd == "check":  # FIRST_MIB MIBS: what the blocks hold
    seen = collections.Counter()
    for m in range(int(a[0]), int(a[0]) + int(a[1])):
        try:
            parts = [h.pread(M, m * M)]
            parts = [parts[0][i : i + 4096] for i in range(0, M, 4096)]
        except nbd.Error:
            parts = []
            for i in range(256):
                try:
                    parts.append(h.pread(4096, m * M + i * 4096))
                except nbd.Error as e:
                    parts.append("error " + str(e.errno))
        for i, b in enumerate(parts):
            if isinstance(b, str):
                seen[b] += 1
                continue
            b = bytes(b)
            tag = b.split(b"@")[0][:24].decode("latin1")
            seen["ZEROS" if not any(b[:64]) else tag if b == block(tag, m * M + i * 4096) else "GARBAGE"] += 1
    print("check, 4K blocks by content:", dict(seen))
elif cmd == "scatter":  # COUNT SEED: uniform random 4 KiB writes over the whole volume
    rnd, n, size = random.Random(int(a[1])), int(a[0]), h.get_size() // 4096
    buf, errs, done = nbd.Buffer.from_bytearray(bytearray(b"x" * 4096)), collections.Counter(), [0]

    def cb(err):
        if err.value:
            errs[err.value] += 1
        else:
            done[0] += 1
        return 1

    for _ in range(n):
        if sum(errs.values()) > 200:
            break
        h.aio_pwrite(buf, rnd.randrange(size) * 4096, completion=cb)
        while h.aio_in_flight() > 64:
            h.poll(-1)
    while h.aio_in_flight():
        h.poll(-1)
    h.flush()
    print("scatter: %d written, errors by errno %s" % (done[0], dict(errs)))
    sys.exit(3 if errs else 0)
elif cmd == "commit":  # TAG MIBS [THREADS]: write 4 KiB, flush, for ever
    rnd = random.Random()
    try:
        while True:
            off = rnd.randrange(int(a[1]) * 256) * 4096
            h.pwrite(block(a[0], off), off)
            h.flush()
    except nbd.Error:
        pass
elif cmd == "probe":  # SECONDS MIBS: overwrite existing blocks and flush; a line a second
    rnd, end = random.Random(1), time.time() + int(a[0])
    seen = collections.Counter()
    while time.time() < end:
        off = rnd.randrange(int(a[1]) * 256) * 4096
        try:
            h.pwrite(block(a[2], off), off)
            h.flush()
            seen["ok"] += 1
        except nbd.Error as e:
            seen[e.errno] += 1
        time.sleep(0.005)
    print("4K overwrites of existing blocks:", dict(seen))
