"""A story with a real QEMU. Its guest's requests are not in the record, so it judges for itself."""

import hashlib
import os
import time
from contextlib import ExitStack, suppress
from signal import SIGHUP, SIGKILL, Signals

from cluster import GONE, wait_until
from faults import require, shuffled, story_alone
from host import Host
from hosting_stories import expect
from qemu import IMAGE, Qemu
from record import BLOCK
from workload import MIB
from world import World

DISKS, SIZE = ["vda", "vdb", "vdc"], 8 * MIB
BALLAST = 64 * MIB  # A ROM, which QEMU sends after the guest's memory.
HELD = "while its gateway was away"  # What a destination's gateway logs as it keeps QEMU from running a stale guest.
MOMENTS = [
    ("source", "early"),
    ("source", "just before the end"),
    ("source", "in the stops"),
    ("destination", "early"),
    ("destination", "in the stops"),
]

# Saves one number after another, beyond the data, and reads each back.
COUNT = f"""(n=$(cat /n); until [ -e /stop ]; do
    n=$((n + 1)); echo $n >/n; yes $n | head -c {BLOCK} >/block;
    dd if=/block of=/dev/vda bs={BLOCK} seek={SIZE // BLOCK} oflag=direct conv=fsync &&
    dd if=/dev/vda bs={BLOCK} skip={SIZE // BLOCK} count=1 iflag=direct | cmp /block || echo "lost $n" >>/wrong;
done; touch /stopped) >/dev/null 2>&1 &""".replace("\n", " ")
# A volume follows its guest at the first write.
CLAIM = f"dd if=/dev/zero of=/dev/DISK bs={BLOCK} seek={SIZE // BLOCK + 1} count=1 oflag=direct conv=fsync status=none"


def for_each(disks: list[str], command: str) -> str:
    return " ".join(command.replace("DISK", disk) for disk in disks)


def state(guest: Qemu) -> str:
    return guest.ask("query-migrate").get("status")


def send_once(source: Qemu, destination: Qemu) -> None:
    """Leaves the migration crawling, with all of the memory sent. Only the log then shows what changes."""

    def is_sent() -> bool:
        ram = source.ask("query-migrate").get("ram", {})
        return ram.get("transferred") and ram["remaining"] < BALLAST

    source.ask("migrate-set-parameters", max_bandwidth=40 * MIB, downtime_limit=1)
    source.ask("migrate", uri=destination.address)
    wait_until(is_sent, "the guest's memory to be sent")
    source.ask("migrate-set-parameters", max_bandwidth=1 << 14)
    time.sleep(0.2)
    require(state(source) == "active", "the migration has ended too soon")


def end_with_a_fault(w: World, source: Qemu, victim: str, number: Signals, when: str) -> None:
    pid = w.cluster.pids()[victim]
    if when != "in the stops":
        os.kill(pid, number)
    if when == "early":
        w.dwell(1)
        w.cluster.start()
        w.dwell(3)
    source.ask("migrate-set-parameters", max_bandwidth=1 << 40, downtime_limit=2000)
    if when == "in the stops":
        source.await_event("STOP")
        w.dwell(0.02)
        os.kill(pid, number)
    w.dwell(3)
    time.sleep(0.2)
    w.cluster.start()
    wait_until(lambda: state(source) in ("completed", "failed"), "the migration's end")


def runs(w: World, destination: Qemu, held: int) -> bool:
    """docs/operating/hypervisors.md: otherwise it hangs, and its gateway logs why."""

    def is_decided() -> bool:
        with suppress(TimeoutError):
            answers.append(destination.hear(1))
        return bool(answers) or w.cluster.count_in_logs(HELD).total() > held

    answers: list[str] = []
    destination.tell("true")
    wait_until(is_decided, "the destination to run its guest, or to be held")
    return bool(answers)


@story_alone(light_load=True, pause=0.05)
def linux_migrates_with_three_disks(w: World) -> None:
    """A vhost-user guest fills its page cache while it migrates, and a gateway is killed or reloaded.

    Whichever QEMU goes on must have the disks' data in that cache, and each number that it has saved.
    """
    require((IMAGE / "stamp").exists(), "scripts/build-guest has not been run")
    cluster, (here, there), folder, sums = w.cluster, w.other_hosts, w.cluster.folder.parent, []
    (folder / "ballast").write_bytes(os.urandom(BALLAST))

    def launch(host: Host, incoming: bool) -> Qemu:
        options = "--vhost-user", "--gateway", host.gateway
        devices = [word for it in DISKS for word in cluster.json("volume", "qemu-args", it, "--target", it, *options)]
        devices += ["-device", f"pci-testdev,romfile={folder}/ballast"]
        guest = Qemu(folder / w.new_name("qemu"), devices, incoming)
        stack.callback(guest.end)
        guest.connect()
        return guest

    with ExitStack() as stack:
        for disk in DISKS:
            (image := folder / f"{disk}.raw").write_bytes((data := os.urandom(SIZE)) + bytes(MIB))
            cluster.must("volume", "import", image, disk)
            stack.callback(cluster.insist, "volume", "delete", disk, "--force", "--purge", done=GONE)
            sums.append(hashlib.md5(data).hexdigest())
        source = launch(here, incoming=False)
        source.hear()
        # Linux keeps a disk's pages only while somebody has it open.
        source.run("echo 0 >/n; touch /wrong; " + for_each(DISKS, "sleep 99999 </dev/DISK >/dev/null 2>&1 &"))
        for number, (end, when) in shuffled(w, [(number, it) for number in (SIGKILL, SIGHUP) for it in MOMENTS]):
            cluster.note(fault := f"{number.name} for the {end}'s gateway {when}")
            held = cluster.count_in_logs(HELD).total()
            source.run(f"echo 3 >/proc/sys/vm/drop_caches; rm -f /stop*; {COUNT if w.chance() else 'touch /stopped'}")
            send_once(source, destination := launch(there, incoming=True))
            source.run(for_each(shuffled(w, DISKS)[: w.random.randint(1, 3)], f"head -c {SIZE} /dev/DISK >/dev/null;"))
            end_with_a_fault(w, source, (here if end == "source" else there).gateway, number, when)
            if has_arrived := state(source) == "completed" and runs(w, destination, held):
                source.end()
                source, here, there = destination, there, here
            else:
                expect(w, number == SIGKILL, "reloads", f"{fault} cost the migration")
                destination.end()
                source.ask("cont")
            w.reached[f"{fault}: {'arrived' if has_arrived else 'stayed'}"] += 1
            source.run("touch /stop; until [ -e /stopped ]; do sleep 0.1; done")
            said = source.run("cat /wrong; " + for_each(DISKS, f"head -c {SIZE} /dev/DISK | md5sum; {CLAIM};"))
            expect(w, said.replace("-", "").split() == sums, "4", f"after {fault}, the guest has {said!r}")
