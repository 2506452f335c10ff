"""Taking snapshots, and reading them as a backup would."""

import random
import time
from contextlib import suppress

from cluster import EXISTS, GONE, PATIENCE, QUICKLY, wait_until
from guest import Machine
from host import Ended
from nbd_client import Connection
from record import BLOCK, Snapshot
from workload import request


def take(w, machine, name):
    """The machine's boot must be the volume's only one until this returns."""
    cluster, start = w.cluster, time.monotonic()

    def is_ready():
        listed = cluster.json("snapshot", "list")
        return any(f"{s['volume']}@{s['name']}" == name and s["state"] == "ready" for s in listed)

    if cluster.run("snapshot", "create", name, *QUICKLY).returncode:
        cluster.insist("snapshot", "create", name, *QUICKLY, done=EXISTS)
        wait_until(is_ready, f"{name} to be ready", 3 * PATIENCE)
    host_survived = machine.process.cuts == machine.host.cuts
    w.record.snapshots[name] = Snapshot(machine.boot_index, start, time.monotonic(), host_survived)


def export(w, name, shape):
    """Returns a machine that can read it."""
    w.cluster.insist("volume", "uri", name, *QUICKLY)
    return Machine(w, w.host, name, shape, program="tool")


def read(w, name, shape, baseline=None):
    """With `baseline`, which is another snapshot of the volume, it also asks what has changed since that."""
    snapshot, image = w.record.snapshots[name], None
    while not image:
        with suppress(Ended), export(w, name, shape) as reader:
            image = reader.image()
            if baseline:
                with suppress(OSError), open_bitmap(reader, baseline) as connection:
                    if not read_bitmap(w, connection, reader, baseline):
                        w.complain("errors", f"the bitmap of {name} against {baseline} cannot be read")
    snapshot.readings += 1
    if image not in snapshot.images:
        snapshot.images.append(image)
    w.cluster.insist("volume", "detach", name, *QUICKLY)


def open_bitmap(reader, baseline):
    context = f"qemu:dirty-bitmap:{baseline.split('@')[1]}"
    return Connection(reader.process.dial(f"{reader.volume}.sock"), reader.volume, context=context)


def read_bitmap(w, connection, reader, baseline):
    """Returns whether it was answered without an error."""
    shape = reader.shape
    if (extents := connection.extents(0, shape.size * shape.stride)) is None:
        return False
    dirty = [block for offset, length, flags in extents if flags & 1 for block in shape.blocks(offset, length)]
    w.record.bitmaps.append([time.monotonic(), reader.volume, baseline, dirty])
    return True


def delete_beneath_a_reader(w, name, shape):
    snapshot = w.record.snapshots[name]

    def keep_reading():
        while True:
            batch = [request("read", random.randrange(0, shape.size, BLOCK), BLOCK) for _ in range(16)]
            with reader.queue() as queue:
                queue.submit(batch)
            snapshot.last_reads += [[r.offset // BLOCK, r.values[0]] for r in batch if r.succeeded]
            reader.process.check()
            time.sleep(0.01)

    with export(w, name, shape) as reader:
        w.spawn(keep_reading)
        time.sleep(0.05)
        w.cluster.insist("snapshot", "delete", name, done=GONE)
        time.sleep(0.2)
