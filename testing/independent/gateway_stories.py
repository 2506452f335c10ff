"""Stories about the order of a guest's requests, its flushes, and its snapshots and backups."""

import os
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from signal import SIGCONT, SIGHUP, SIGSTOP, SIGTERM

import snapshots
from cluster import GONE, wait_until
from faults import (
    any_server,
    extra_volume,
    faulty,
    fill,
    frozen,
    restart_gateway,
    retain_dir,
    saving_nothing,
    shuffled,
    slowed,
    story,
    story_alone,
)
from guest import Machine
from ownership_stories import arrive, boot, boot_after, finish, new_machine, run
from record import BLOCK, ZEROS
from vhost_client import Ring
from workload import DENSE, MIB, Shape, request, spread
from world import World


def spanning_writes(size):
    """Each has one block in one group, and one in the next."""
    return [request("write", end - BLOCK, 2 * BLOCK) for end in range(MIB, size, MIB)]


@story
def ring_order(w):
    """Two writes to one block wait in a ring, and a later request is answered. Then the gateway is killed."""
    machine = new_machine(w, w.random.choice(w.other_hosts), frontend="vhost")
    w.do("a ring to start", machine.submit, [request("flush")], machine.ring())
    for _ in range(3):
        batch = [request("write", 0, BLOCK), request("write", 0, BLOCK), request("identify")]
        with frozen(w, *w.cluster.named("server")):
            sending = w.spawn(machine.submit, batch, machine.ring())
            wait_until(lambda: batch[-1].succeeded, "the disk's serial number")
            w.cluster.kill(machine.host.gateway)
        w.cluster.start()
        w.wait_for(sending, "a ring's requests after a restart")
        run(w, machine, [request("read", 0, BLOCK)])
    finish(w, machine)


@story
def half_written(w, first=lambda: None, last=lambda: None):
    """A gateway dies with halves of writes done. A snapshot is taken before the guest has sent them again."""
    cluster, server = w.cluster, any_server(w)
    w.new_volume(volume := w.new_name("v"), 32 * MIB, w.host)
    machine = boot(w, w.host, volume, ["blank"], shape=Shape(32 * MIB))
    with machine.queue() as queue:
        w.do("a connection", queue.persist, lambda: None)
        queue.may_redial.clear()
    first()
    # Without managers no group fails over, so the frozen server's halves stay where they are.
    with frozen(w, server, *cluster.named("manager")):
        sending = w.spawn(machine.submit, spanning_writes(32 * MIB))
        time.sleep(0.4)
        cluster.kill("gateway1", server)
    cluster.start()
    snapshots.take(w, machine, name := f"{volume}@half")
    last()
    queue.may_redial.set()
    w.wait_for(sending, "writes to be sent again")
    snapshots.read(w, name, machine.shape)
    finish(w, machine)


def make_filler(w):
    w.cluster.must("balancer", "pause")
    w.stop_guest("steady")
    w.cluster.must("volume", "delete", "--purge", "steady")
    w.new_volume("filler", "4G", w.host)


def fill_one_group(w):
    """Objects are dealt to a volume's groups in turn, so this fills the drives of one group only."""
    row = len(w.cluster.json("volume", "show", "filler")["groups"]) * MIB
    with Machine(w, w.host, "filler") as filler, filler.queue() as queue:
        for offset in range(0, 100 * row, row):
            queue.submit([request("write", offset, MIB)])
        for offset in range(100 * row, 106 * row, MIB):
            queue.submit([request("write", offset + within, BLOCK) for within in range(0, MIB, BLOCK)])


@story_alone(light_load=True, servers=1, drives=4, drive_size="64M")
def half_refused(w, meanwhile=lambda: None):
    """Halves of a vhost-user guest's writes wait for room, while a snapshot is taken."""
    cluster = w.cluster
    make_filler(w)
    with extra_volume(w, "v", 24 * MIB) as guest, w.during(w.record.full_drives):
        fill_one_group(w)
        sending = w.spawn(guest.machine.submit, spanning_writes(24 * MIB), guest.machine.ring())
        sending.join(3)
        w.reached["writes that wait for room"] += sending.is_alive()
        taking = w.spawn(snapshots.take, w, guest.machine, "v@half")
        time.sleep(5)
        meanwhile()
        cluster.insist("volume", "delete", "--purge", "filler", "--force")
        w.wait_for(sending, "writes once there is room")
        w.wait_for(taking, "a snapshot once there is room")
        snapshots.read(w, "v@half", guest.shape)


@story_alone(**half_refused.options)
def half_refused_and_a_restart(w):
    """The same, and the gateway is killed while the snapshot waits."""
    half_refused(w, lambda: (w.cluster.kill("gateway1"), w.cluster.start(), time.sleep(5)))


@story_alone(**half_refused.options)
def half_refused_and_given_up(w):
    """The same, but the guest ends while the snapshot waits, and the next one reads those bytes."""
    cluster, shape = w.cluster, Shape(24 * MIB)
    make_filler(w)
    w.new_volume("v", shape.size, w.host)
    old = boot(w, w.host, "v", ["blank"], shape=shape, frontend="vhost")
    with w.during(w.record.full_drives):
        fill_one_group(w)
        sending = w.spawn(old.submit, spanning_writes(shape.size), old.ring())
        sending.join(3)
        w.reached["writes that wait for room"] += sending.is_alive()
        taking = w.spawn(snapshots.take, w, old, "v@half")
        time.sleep(2)
        old.end()
        if w.chance():
            cluster.kill("gateway1")
            cluster.start()
        new = Machine(w, w.host, "v", shape, program=w.random.choice(["qemu", "tool"]))
        booting = w.spawn(new.start, ["crash", old.boot_index])
        booting.join(5)
        cluster.insist("volume", "delete", "--purge", "filler", "--force")
        w.wait_for(booting, "the next guest once there is room")
        w.wait_for(taking, "a snapshot once there is room")
        snapshots.read(w, "v@half", shape)
        time.sleep(3)
    finish(w, new)


@story_alone(light_load=True, unshare=True)
def half_written_without_memory(w):
    """`half-written`, on a host whose shared memory fills up once the volume is open."""
    folder = retain_dir(w, "gateway1")

    def fill_memory():
        with suppress(OSError), open(folder / "filler", "wb", buffering=0) as file:
            while True:
                file.write(bytes(BLOCK))

    def reboot_with(*command):
        """Guests start only afterwards, since one that is older than the gateway's memory is rightly barred."""
        w.host.lose_power()
        w.cluster.kill("gateway1")
        subprocess.run([*command, folder], check=True)
        w.cluster.start()
        time.sleep(5)
        w.host.regain_power()

    reboot_with("mount", "-t", "tmpfs", "-o", "size=32M,mode=700", "tmpfs")
    half_written(w, fill_memory, (folder / "filler").unlink)  # Such writes may wait while it is full.
    reboot_with("umount", "--lazy")


@story
def renamed_baseline(w):
    """A slow backup asks what has changed since a snapshot, while another snapshot gets that name."""
    with extra_volume(w, w.new_name("v"), DENSE.size) as guest:
        baseline, latest = f"{guest.volume}@last", f"{guest.volume}@nightly"
        for name in (baseline, latest):
            fill(w, guest)
            snapshots.take(w, guest.machine, name)
            snapshots.read(w, name, DENSE)
        with snapshots.export(w, latest, DENSE) as reader, snapshots.open_bitmap(reader, baseline) as backup:
            snapshots.read_bitmap(w, backup, reader, baseline)
            w.cluster.must("snapshot", "delete", baseline)
            w.cluster.must("snapshot", "create", baseline)
            time.sleep(2)
            with suppress(OSError):  # It may fail. If it is answered, then it is for the first snapshot.
                snapshots.read_bitmap(w, backup, reader, baseline)


@story
def read_only_export(w):
    """A snapshot's reader tries to change it, over NBD and over vhost-user-blk."""
    with extra_volume(w, w.new_name("v"), DENSE.size) as guest:
        fill(w, guest)
        snapshots.take(w, guest.machine, name := f"{guest.volume}@s")
        snapshots.read(w, name, DENSE)
        with snapshots.export(w, name, DENSE) as reader, reader.queue() as queue:
            for way in (queue, reader.ring()):
                changes = [request(kind, 0, BLOCK) for kind in ("write", "trim", "zero")]
                w.do("a snapshot to refuse changes", way.submit, changes)
                if any(change.succeeded for change in changes):
                    w.complain("snapshots", f"{name} accepted a change")
        snapshots.read(w, name, DENSE)


@story
def export_and_import(w):
    """A snapshot goes to a file and comes back as a volume, while a server is cut."""
    cluster, copy = w.cluster, w.new_name("v")
    file = cluster.folder.parent / f"{copy}.{w.random.choice(['raw', 'qcow2'])}"
    with extra_volume(w, w.new_name("v"), DENSE.size, queues=2) as guest:
        time.sleep(1)
        snapshots.take(w, guest.machine, name := f"{guest.volume}@exported")
        snapshots.read(w, name, DENSE)
        cutting = w.spawn(lambda: (w.dwell(0.3), w.cut(any_server(w))))
        cluster.must("volume", "export", name, file)
        cluster.must("volume", "import", file, copy)
        cutting.join()
    file.unlink()
    cluster.insist("volume", "uri", copy)
    finish(w, boot(w, w.host, copy, ["snapshot", name]))


@story
def deep_queues(w):
    """Sixteen connections keep 128 writes and flushes in flight each, until the site loses power."""

    def commit():
        for _ in range(20):
            writes = [request("write", w.random.randrange(0, size, BLOCK), BLOCK) for _ in range(64)]
            machine.submit([r for write in writes for r in (write, request("flush"))])

    size = 32 * MIB
    with extra_volume(w, w.new_name("v"), size) as guest:
        machine = guest.machine
        for _ in range(16):
            w.spawn(commit)
        wait_until(lambda: sum(r.succeeded for r in machine.boot.requests) > 8000, "commits")
        w.cut_site()
        w.cluster.start()


@story_alone(light_load=True, sync_method="barrier")
def second_reader(w):
    """What another process has read of a guest's unflushed writes must outlive the hypervisor."""
    host = w.other_hosts[0]
    writer = new_machine(w, host)
    reader = Machine(w, host, writer.volume, program="tool").take_over_from(writer)
    writes, reads = spread("write", DENSE.size), spread("read", DENSE.size)
    with saving_nothing(w):
        run(w, writer, writes)
        w.spawn(reader.submit, reads).join(1)
        w.cut_site()
    w.cluster.start()
    later = boot_after(w, writer, host)
    for read in reads:
        if read.succeeded and read.values != [later.boot.image[read.offset // BLOCK]]:
            w.complain("stable", f"another process read {read.values}, which a power cut then undid")
    finish(w, later)


@story
def gateway_signals(w):
    """The gateway is asked to stop or to restart, at times while the servers are dark."""
    for _ in range(3):
        if w.chance(0.4):
            w.cut("--servers")
        w.cluster.signal(w.random.choice([SIGTERM, SIGHUP]), "gateway1")
        time.sleep(3)
        w.cluster.start()
        w.dwell(1)


@story_alone(light_load=True, servers=1)
def fewer_lanes(w):
    """While the servers are dark, the gateway starts, dies, and starts again with fewer lanes."""
    for _ in range(10):
        w.cut("--servers")
        for lanes in (4, 1):
            w.cut("gateway1")
            w.cluster.set("gateway.lanes", lanes)
            starting = w.cluster.spawn("local", "start", "gateway1")
            time.sleep(1)
            starting.kill()
        w.cluster.start()
        w.expect_service("with fewer lanes")


@story
def flush_after_a_freeze(w):
    """Servers freeze in all racks but one. No flush that is sent afterwards may succeed, however soon."""
    for _ in range(3):
        w.complete("idle", *[batch for _ in range(20) for batch in (spread("write", MIB), [request("flush")])])
        racks = shuffled(w, w.cluster.racks)[1:]
        with frozen(w, *[server for rack in racks for server in w.cluster.named("server", rack)]):
            time.sleep(0.02)
            with w.during(w.record.strict_outages):
                w.probe("flush").join(1)
        if not w.has_second_fault:  # A drive that is kept slow is rightly left out.
            w.cluster.wait_healthy()


@story_alone(light_load=True)
def flush_to_hung_drives(w):
    """Every drive hangs, but the servers run on. No guest writes, so no request shows them that."""
    w.stop_guest("steady")
    w.cluster.must("volume", "delete", "--purge", "steady")
    for _ in range(100):
        w.complete("idle", [request("flush")])
        time.sleep(0.1)
    with faulty(w, w.cluster.named("server"), hung=True):
        for _ in range(12):  # A server has a second to find that an idle drive hangs.
            w.probe("flush")
            time.sleep(0.1)
        with w.during(w.record.outages):
            for _ in range(20):
                w.probe("flush").join(0.2)
                time.sleep(0.1)


@story_alone(light_load=True, sync_method="barrier")
def flush_to_a_paused_gateway(w):
    """Word that writes are saved lies in a frozen gateway's sockets. The servers go, and only then comes a flush."""
    host, servers = w.other_hosts[0], w.cluster.named("server")
    for frontend in ("nbd", "vhost", "nbd"):
        machine = new_machine(w, host, frontend=frontend)
        way = machine.ring() if frontend == "vhost" else None
        for _ in range(20):
            w.do("a flush", machine.submit, [request("flush")], way)
        with ExitStack() as outage:
            with faulty(w, servers, barrier_delay_micros=w.random.choice([40_000, 200_000])):
                gateway = w.cluster.pids()[host.gateway]
                w.do("a write", machine.submit, [request("write", 0, BLOCK)], way)
                os.kill(gateway, SIGSTOP)
                time.sleep(0.3)
            outage.enter_context(frozen(w, *servers))
            outage.enter_context(w.during(w.record.strict_outages))
            flushing = w.spawn(machine.submit, [request("flush")], way)
            time.sleep(0.05)
            os.kill(gateway, SIGCONT)
            flushing.join(1)
        w.wait_for(flushing, "a flush once the servers are back")
        finish(w, machine)
        w.cluster.wait_healthy()


@story_alone(light_load=True)
def flush_after_a_freeze_by_any_way(w):
    """Each kind of client flushes without a pause, with nothing to save, while all servers freeze."""
    ways = ["nbd", "vhost", "write-through", "tcp", "visitor"]
    machines = [new_machine(w, w.host, frontend=way.replace("visitor", "nbd")) for way in ways]
    visitor = arrive(w, machines[-1], w.other_hosts[0])
    is_over = threading.Event()

    def flush(machine):
        while not is_over.wait(0.003):
            machine.submit([request("flush")], machine.ring() if machine.frontend == "vhost" else None)

    threads = [w.spawn(flush, machine) for machine in [*machines[:-1], visitor]]
    for _ in range(3):
        time.sleep(2)
        with frozen(w, *w.cluster.named("server")):
            time.sleep(0.02)
            with w.during(w.record.strict_outages):
                for machine in [*machines[:3], visitor]:  # The flush that was under way holds up the thread.
                    w.spawn(machine.submit, [request("flush")])
                time.sleep(1.5)
        w.cluster.wait_healthy()
    is_over.set()
    for thread in threads:
        w.wait_for(thread, "flushes once the servers are back")
    visitor.end()
    for machine in machines:
        finish(w, machine)


@story_alone(light_load=True)
def snapshots_of_large_trims(w):
    """One request after another trims or zeroes a whole gibibyte. A snapshot has all of each or none of it.

    The judge cannot tell which trim made a zero, so this story judges for itself.
    """
    cluster, size = w.cluster, 1024 * MIB
    places = range(0, size, 16 * MIB)
    w.new_volume("v", size, w.host)

    def send(machine, batch):
        with machine.queue() as queue:
            queue.submit(batch)
        return batch

    with Machine(w, w.host, "v") as guest, slowed(w, cluster.named("server"), 10_000):
        for n in range(12):
            w.do("writes", send, guest, [request("write", offset, BLOCK) for offset in places])
            snapshot, paused = w.spawn(cluster.run, "snapshot", "create", name := f"v@s{n}"), [any_server(w)] * w.chance()
            with frozen(w, *paused):
                w.dwell(1.5)
                trim = w.spawn(send, guest, [request(w.random.choice(["trim", "zero"]), 0, size)])
                w.dwell(0.3)
                if w.chance():
                    restart_gateway(w)
            w.wait_for(trim, "a large trim")
            w.wait_for(snapshot, "a snapshot")
            with snapshots.export(w, name, DENSE) as reader:
                w.do("reads", send, reader, reads := [request("read", offset, BLOCK) for offset in places])
            zeros = sum(read.values == [ZEROS] for read in reads)
            w.reached["snapshots with the trim" if zeros else "snapshots without it"] += 1
            if 0 < zeros < len(reads):
                w.complain("snapshots", f"{name} has a trim in {zeros} places of {len(reads)}")
    cluster.insist("volume", "delete", "--purge", "v", "--with-snapshots", "--force", done=GONE)


@story_alone(light_load=True)
def long_chains(w: World) -> None:
    """A vhost-user guest's requests have up to 1,022 segments, which begin at any byte, while its gateway is restarted."""
    Ring.scatters = True
    with extra_volume(w, "scattered", 8 * MIB, queues=2, frontend="vhost"):
        for _ in range(6):
            time.sleep(2)
            restart_gateway(w)
