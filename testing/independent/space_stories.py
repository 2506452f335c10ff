"""Stories about how much fits on the drives, and about getting room back."""

from pathlib import Path

from cluster import GONE, wait_until
from faults import comes_true, extra_volume, fill, require, says, story_alone
from guest import Machine
from record import BLOCK
from workload import MIB, request


def fill_to(w, share, length):
    """Writes `length` bytes of each mebibyte, with a snapshot after every hundredth part. None may be refused."""
    cluster = w.cluster
    w.stop_guest("steady")
    cluster.must("volume", "delete", "steady")
    wanted = int(share * min(drive["capacity_bytes"] for drive in cluster.status()["drives"])) // length
    w.new_volume("filler", wanted * MIB, w.host)
    step = wanted // 100 + 1
    with Machine(w, w.host, "filler") as filler, filler.queue() as queue:
        for first in range(0, wanted, step):
            writes = [request("write", n * MIB, length) for n in range(first, min(first + step, wanted))]
            w.do("writes to a drive that is filling", queue.submit, writes)
            if any(write.error for write in writes):
                w.complain("space", f"a write was refused when data filled {share * first / wanted:.0%} of a drive")
                break
            cluster.insist("snapshot", "create", f"filler@s{first}")
    cluster.insist("volume", "delete", "filler", "--with-snapshots", "--force", done=GONE)
    wait_until(lambda: not cluster.status()["purging_volumes"], "the filler's space")


@story_alone(light_load=True, servers=1, drive_size="400M")
def usable_space(w):
    """Writes succeed until they fill 85% of each drive."""
    fill_to(w, 0.85, MIB)


@story_alone(light_load=True, servers=1)
def usable_space_when_sparse(w):
    """With one block in each mebibyte, they succeed until 70%."""
    fill_to(w, 0.70, BLOCK)


@story_alone(light_load=True, drive_size="128M")
def deleted_snapshots_make_room(w):
    """A rebuild finds no room, and the operator deletes snapshots. The rebuild must then finish."""
    cluster = w.cluster
    with extra_volume(w, "v", 24 * MIB) as guest:
        for n, mib in enumerate([1, 24, 24, 24, 24]):
            fill(w, guest, mib * MIB)
            cluster.must("snapshot", "create", f"v@s{n}")
        w.cut("server3")
        with w.during(w.record.full_drives):
            cluster.erase(drive := cluster.drives("server3")[0])
            Path(drive).write_text("destroyed")
            cluster.start()
            require(comes_true(lambda: says(w, "cannot be rebuilt"), 60), "the rebuild found room")
            for n in range(4):
                cluster.insist("snapshot", "delete", f"v@s{n}", done=GONE)
            cluster.wait_healthy()
