"""Stories in which a volume, a name or a connection passes from one guest or gateway to another."""

import os
import re
import resource
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from tempfile import TemporaryDirectory

import snapshots
from cluster import GONE, QUICKLY, wait_until
from faults import any_server, by_hand, comes_true, frozen, retain_dir, saving_nothing, shuffled, story, story_alone
from guest import Machine
from host import Host
from record import BLOCK
from workload import DENSE, MIB, cover, request, spread


def either_frontend(w):
    return w.random.choice(["nbd", "vhost"])


def boot(w, host, volume, origin, **options):
    machine = Machine(w, host, volume, **options)
    w.do(f"{volume} to be read on {host.gateway}", machine.start, origin)
    return machine


def new_machine(w, host, **options):
    """On a new volume, which the story must `finish`."""
    volume = w.new_name("v")
    w.new_volume(volume, DENSE.size, host, options.get("frontend"))
    return boot(w, host, volume, ["blank"], **options)


def boot_after(w, previous, host, **options):
    return boot(w, host, previous.volume, ["crash", previous.boot_index], **options)


def run(w, machine, *batches):
    for batch in batches:
        w.do(f"{machine.volume}'s {batch[0].kind} on {machine.host.gateway}", machine.submit, batch)


def pause(w, machine):
    w.do(f"{machine.volume}'s last answers on {machine.host.gateway}", machine.pause)


def finish(w, machine):
    pause(w, machine)
    w.do(f"{machine.volume} to be read back", machine.read_back)
    machine.end()
    w.cluster.insist("volume", "delete", machine.volume, "--with-snapshots", "--force", done=GONE)


def try_everything(w, machine):
    """For a guest that has lost its disk. The judge knows what it may be told."""
    run(w, machine, spread("read", DENSE.size), spread("write", DENSE.size), [request("flush")])


def passing_fault(w, *hosts):
    """Returns a thread in which something fails in a moment, and soon comes back."""
    cluster, gateway = w.cluster, w.random.choice(hosts).gateway
    faults = [
        lambda: None,
        lambda: w.cut(any_server(w)),
        lambda: w.cut("--servers"),
        lambda: cluster.kill(gateway),
        lambda: (w.cut("--servers"), cluster.kill(gateway)),
        lambda: cluster.kill(*cluster.named("manager")),
        lambda: cluster.kill(*cluster.named("etcd")),
    ]
    fault, paused = w.random.choice(faults), [gateway] * w.chance(0.2)

    def play():
        w.dwell(0.4)
        fault()
        with frozen(w, *paused):
            w.dwell(1.5)
        cluster.start()

    return w.spawn(play)


@story
def takeover(w):
    """A volume is taken by force from a gateway that is running, frozen, killed or without power."""
    cluster, (here, there) = w.cluster, shuffled(w, w.other_hosts)
    old = new_machine(w, here, frontend=either_frontend(w))
    old.load()
    for state in shuffled(w, ["running", "frozen", "killed", "dark"])[:3]:
        w.dwell(1)
        cluster.note(f"{old.volume} is taken from {here.gateway}, which is {state}")
        old.boot.deposed = time.monotonic()
        with frozen(w, *[here.gateway] * (state == "frozen")):
            if state in ("killed", "dark"):
                cluster.kill(here.gateway) if state == "killed" else w.cut(here.gateway)
            if w.chance(0.4):
                w.cut(*w.random.choice([["--servers"], [any_server(w)]]))
                cluster.start(*cluster.named("server"))
            if in_two_steps := w.chance(0.3):
                cluster.insist("volume", "detach", old.volume, "--force")
            force = ["--force"] * (not in_two_steps)
            cluster.insist("volume", "attach", old.volume, *force, "--gateway", there.gateway)
            new = boot_after(w, old, there, frontend=either_frontend(w))
            run(w, new, spread("write", DENSE.size))
            old.boot.barred = time.monotonic()
            new.load()
        cluster.start()
        w.dwell(1)
        if state != "dark" and w.chance():  # The volume comes back to where its old guest still runs.
            pause(w, new)
            run(w, new, [request("flush")])
            new.end()
            cluster.insist("volume", "detach", old.volume)
            cluster.insist("volume", "attach", old.volume, "--gateway", here.gateway)
            try_everything(w, old)
            new = boot_after(w, new, here, frontend=either_frontend(w))
            new.load()
        else:
            here, there = there, here
        old.end()
        old = new
    finish(w, old)


@story
def deposed_guest_is_told(w):
    """It must get errors, and not wait for a volume that may never come back."""
    here, there = shuffled(w, w.other_hosts)
    old = new_machine(w, here)
    old.boot.deposed = time.monotonic()
    w.cluster.insist("volume", "attach", old.volume, "--force", "--gateway", there.gateway)
    new = boot_after(w, old, there)
    run(w, new, spread("write", DENSE.size))
    old.boot.barred = time.monotonic()
    try_everything(w, old)
    old.end()
    finish(w, new)


def arrive(w, source, host, *options):
    w.cluster.insist("volume", "uri", source.volume, "--gateway", host.gateway, *options)
    w.cluster.note(f"{source.volume} migrates to {host.gateway}, over {source.frontend}")
    return Machine(w, host, source.volume, frontend=source.frontend, program="incoming").take_over_from(source)


def leave(w, source):
    """Stops the guest's disk as QEMU does before the guest goes on elsewhere."""
    pause(w, source)
    for ring in source.rings:
        w.do("a ring to stop", ring.stop)
    if not source.rings and w.chance(0.7):
        run(w, source, [request("flush")])


def expect_refusal(w, source):
    """Its requests are kept out of the guest's history, since that guest has gone on elsewhere."""
    for kind in ("read", "write"):
        batch = spread(kind, DENSE.size)
        with source.queue() as queue:
            w.do(f"a migration's source to be refused a {kind}", queue.submit, batch)
        if served := [r.values or r.id for r in batch if r.succeeded]:
            what = f"{source.volume}: a source's {kind} on {source.host.gateway}"
            w.complain("ownership", f"{what} succeeded after its destination wrote: {served}")


@story
def migration(w):
    """A guest migrates to and fro while something fails. Some migrations are cancelled."""
    source = new_machine(w, w.random.choice(w.other_hosts), frontend=either_frontend(w))
    source.load()
    for _ in range(4):
        destination = arrive(w, source, next(host for host in w.other_hosts if host is not source.host))
        destination.load(only_reads=True)
        w.dwell(0.4)
        fault = passing_fault(w, source.host, destination.host)
        w.dwell(0.3)
        if w.chance(0.2):
            pause(w, destination)
            destination.end()
            fault.join()
            continue
        leave(w, source)
        pause(w, destination)
        run(w, destination, [request("write", 0, BLOCK)])
        destination.load()
        fault.join()
        w.reached["migrations"] += 1
        if not source.rings and w.chance():
            expect_refusal(w, source)
        source.end()
        if w.chance(0.3):
            w.cut(source.host.gateway)
            w.cluster.start()
        source = destination
    finish(w, source)


def is_let_in(w, machine):
    """Tries one handshake, as a QEMU does at its start. If that is refused, the machine ends.

    A socket that is missing, or that no gateway serves yet, is no refusal.
    """

    def is_greeted():
        with suppress(OSError), machine.process.dial(f"{machine.volume}.sock") as link:
            return link.recv(1)

    def connect():
        with machine.queue() as queue, suppress(OSError):
            queue.connect()
            admitted.append(machine)

    admitted = []
    w.do(f"a greeting on {machine.host.gateway}", wait_until, is_greeted, f"{machine.volume}'s socket")
    w.do(f"an answer to {machine.volume}'s handshake on {machine.host.gateway}", connect)
    if not admitted:
        machine.end()
    return bool(admitted)


def attachment_at(w, machine):
    attachments = w.cluster.json("volume", "show", machine.volume)["attachments"]
    return next(it["id"] for it in attachments if it["gateway"] == machine.host.gateway)


@story
def double_migration(w, delay=0):
    """A guest only reads on its second host, and writes on its third. Both sources are then told to go on.

    The third is refused until it says where the guest is, since the first migration is still open.
    """
    first = new_machine(w, w.other_hosts[0])
    run(w, first, spread("write", DENSE.size), [request("flush")])
    second = arrive(w, first, w.other_hosts[1])
    run(w, second, spread("read", DENSE.size), [request("flush")])
    if is_let_in(w, unannounced := arrive(w, second, w.host)):
        w.complain("ownership", f"a second destination of {first.volume} was let in beside the first")
        unannounced.end()
    third = arrive(w, second, w.host, "--from", attachment_at(w, second))
    run(w, third, writes := spread("write", DENSE.size))
    w.cluster.note(f"the third host's guest wrote {[write.id for write in writes]}")
    time.sleep(delay)
    for source in (second, first):
        expect_refusal(w, source)
        source.end()
    finish(w, third)


@story
def double_migration_later(w):
    """The same, but every gateway has had time to hear of the last handover."""
    double_migration(w, delay=3)


@story
def early_destination(w, program="incoming", restarts=False):
    """A migration's destination is started, and opens the disk, before its source has.

    One of the two must be refused at its start. Started in the right order, they must then work.
    """
    here, there = shuffled(w, w.other_hosts)
    w.new_volume(volume := w.new_name("v"), DENSE.size, here)
    w.cluster.insist("volume", "uri", volume, "--gateway", there.gateway)
    with Machine(w, there, volume, program=program) as early:
        if is_let_in(w, early):
            w.dwell(2)
            if restarts:
                w.cluster.kill(w.random.choice([here, there]).gateway)
                w.cluster.start()
            w.cluster.insist("volume", "uri", volume, "--gateway", here.gateway)
            with Machine(w, here, volume) as late:
                if is_let_in(w, late):
                    w.complain("ownership", f"a source of {volume} was let in after its destination")
    w.cluster.insist("volume", "uri", volume, "--gateway", here.gateway)
    with boot(w, here, volume, ["blank"]) as source:
        run(w, source, spread("write", DENSE.size), [request("flush")])
        destination = arrive(w, source, there)
        run(w, destination, spread("write", DENSE.size))
        expect_refusal(w, source)
    finish(w, destination)


@story_alone(light_load=True, unshare=True)
def listening_destination(w):
    """The same, but it listens on a port for its guest, and a gateway may restart before the source does start."""
    for port in range(4440, 4446):
        early_destination(w, f"tcp:127.0.0.1:{port}", restarts=port % 3)


@story
def dismissed_visitor(w):
    """A visit is ended while its gateway is frozen. That gateway wakes, hears no manager, and must read nothing."""
    cluster, (here, there) = w.cluster, shuffled(w, w.other_hosts)
    for ending in shuffled(w, [["dismiss"], ["detach", "--force"], ["attach", "--force", "--gateway", "gateway1"]]):
        owner = new_machine(w, here)
        visitor = arrive(w, owner, there)
        run(w, visitor, spread("read", DENSE.size))
        with frozen(w, there.gateway):
            if ending != ["dismiss"]:
                owner.end()
            cluster.insist("volume", ending[0], owner.volume, *ending[1:])
            if ending != ["dismiss"]:
                host = here if "detach" in ending else w.host
                cluster.insist("volume", "uri", owner.volume, "--gateway", host.gateway)
                owner = boot_after(w, owner, host)
            run(w, owner, writes := spread("write", DENSE.size), [request("flush")])
            time.sleep(2)
            cluster.kill(*cluster.named("manager"))
        with visitor, visitor.queue() as queue:
            w.spawn(queue.submit, reads := spread("read", DENSE.size)).join(3)
        if any(read.values == [write.id] for read, write in zip(reads, writes)):
            w.complain("ownership", f"a visitor read what was written after `volume {ending[0]}`")
        cluster.start()
        finish(w, owner)


@story
def detaches(w):
    """A detach is refused under an idle QEMU, even across a restart. One that succeeds has saved every write."""
    cluster, (here, there) = w.cluster, shuffled(w, w.other_hosts)
    machine = new_machine(w, here, frontend=either_frontend(w))
    for _ in range(2):
        if w.chance():
            cluster.kill(here.gateway)
            cluster.start(here.gateway)
        command = w.random.choice(["detach", "delete"])
        if not cluster.run("volume", command, machine.volume, *QUICKLY).returncode:
            return w.complain("ownership", f"{command} took {machine.volume} from an idle guest")
        machine.load()
        fault = passing_fault(w, here)
        w.dwell(0.5)
        pause(w, machine)
        machine.end()
        machine.boot.requests.append(as_a_flush := request("flush"))
        as_a_flush.start = time.monotonic()
        cluster.insist("volume", "detach", machine.volume)
        as_a_flush.end = time.monotonic()
        fault.join()
        w.cut(here.gateway, *cluster.named("server"))
        cluster.start()
        here, there = there, here
        cluster.insist("volume", "attach", machine.volume, "--gateway", here.gateway)
        machine = boot_after(w, machine, here, frontend=either_frontend(w))
    finish(w, machine)


@contextmanager
def out_of_descriptors(w, name):
    pid = w.cluster.pids()[name]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (20, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


@story
def forced_rollback(w):
    """A disk is rolled back under an idle QEMU. The gateway must remember that, through trouble of its own."""
    cluster, host = w.cluster, w.random.choice(w.other_hosts)
    old = new_machine(w, host)
    snapshots.take(w, old, name := f"{old.volume}@blank")
    snapshots.read(w, name, DENSE)
    run(w, old, *cover("write", DENSE.size))
    old.boot.deposed = time.monotonic()
    cluster.insist("volume", "detach", old.volume, "--force")
    cluster.insist("snapshot", "rollback", name)
    cluster.insist("volume", "attach", old.volume, "--gateway", host.gateway)
    old.boot.barred = time.monotonic()
    with out_of_descriptors(w, host.gateway):
        time.sleep(12)
    if w.chance():
        cluster.kill(host.gateway)
        cluster.start()
    try_everything(w, old)
    old.end()
    finish(w, boot(w, host, old.volume, ["snapshot", name]))


@contextmanager
def twin_of(w, host):
    """Another machine with the same gateway's name. Yields its host and its gateway's process."""
    folder = w.cluster.folder / w.new_name("twin")
    folder.mkdir()
    options = ["--name", host.gateway, "--socket-dir", folder / "s", "--poll", "0s", "--retain-dir"]
    with TemporaryDirectory(dir="/dev/shm") as memory, by_hand(w, "gateway", *options, memory) as process:
        yield Host(host.gateway, folder / "s"), process


@story
def twin(w):
    """A second gateway starts under the name of one that is running. It must end, and take nothing."""
    machine = new_machine(w, w.random.choice(w.other_hosts))
    machine.load()
    with twin_of(w, machine.host) as (_, process), suppress(subprocess.TimeoutExpired):
        process.wait(30)
    if process.returncode != 78:
        w.complain("ownership", f"a twin of {machine.host.gateway} ended with {process.returncode}")
    finish(w, machine)


def offer(w, host, volume):
    """A volume may stay with the last machine of this name until an operator moves it."""
    if not comes_true(lambda: os.path.exists(f"{host.socket_dir}/{volume}.sock") and is_served(w, volume), 15):
        w.cluster.insist("volume", "attach", volume, "--force", "--gateway", host.gateway)


def is_served(w, volume):
    return w.cluster.json("volume", "show", volume)["state"] in ("waiting", "serving")


@story_alone(sync_method="barrier")
def twin_comes_and_goes(w):
    """A gateway dies with retained writes. A twin's guest overwrites those blocks. Then the first is back."""
    cluster, host = w.cluster, w.other_hosts[0]
    old = new_machine(w, host)
    with saving_nothing(w):
        run(w, old, spread("write", DENSE.size))
        cluster.kill(host.gateway)
    old.boot.deposed = time.monotonic()
    with twin_of(w, host) as (other_host, _):
        offer(w, other_host, old.volume)
        with boot_after(w, old, other_host) as new:
            run(w, new, *cover("write", DENSE.size))
            if w.chance():
                snapshots.take(w, new, f"{old.volume}@between")
    old.boot.barred = time.monotonic()
    cluster.start()
    offer(w, host, old.volume)
    time.sleep(3)
    latest = boot_after(w, new, host)
    try_everything(w, old)
    old.end()
    finish(w, latest)


@story_alone(sync_method="barrier")
def lost_memory(w, harm_its_file=None):
    """Retained writes are removed while their gateway is down. Their guest must not be told that all is well."""
    cluster, host = w.cluster, w.other_hosts[0]
    old, folder = new_machine(w, host), retain_dir(w, host.gateway)
    with saving_nothing(w):
        run(w, old, spread("write", DENSE.size) + spread("write", DENSE.size, within=0))
        w.cut("--servers")
    cluster.kill(host.gateway)
    old.boot.deposed = time.monotonic()
    files = folder.rglob("*.retained")
    harm_its_file(max(files, key=os.path.getsize)) if harm_its_file else cluster.erase(folder)
    outlive_a_loss(w, old, may_fail=bool(harm_its_file))


def outlive_a_loss(w, old, may_fail=True):
    cluster, host = w.cluster, old.host
    cluster.start()
    if may_fail and comes_true(lambda: cluster.json("volume", "show", old.volume)["failure"], 15):
        w.spawn(old.submit, [request("flush")]).join(3)
        cluster.insist("volume", "detach", old.volume, "--force")  # As the failure advises.
    offer(w, host, old.volume)
    run(w, old, [request("flush")], [request("read", offset, MIB) for offset in range(0, DENSE.size, MIB)])
    old.end()
    finish(w, boot_after(w, old, host))


@story_alone(sync_method="barrier")
def lost_file(w):
    """The same, but only that volume's file of them is removed."""
    lost_memory(w, w.cluster.erase)


@story_alone(light_load=True, sync_method="barrier")
def zeroed_file(w):
    """The same, but that file is overwritten with zeros: all of it, its start, or all but its start."""
    for part in (slice(None), slice(BLOCK), slice(64, None), slice(BLOCK, None), slice(16 * BLOCK, None)):

        def zero(file):
            w.cluster.note(f"zeros in {part} of {file}")
            data = bytearray(file.read_bytes())
            data[part] = bytes(len(data[part]))
            with open(file, "r+b") as opened:
                opened.write(data)

        lost_memory(w, zero)
        w.cluster.wait_healthy()


@story_alone(light_load=True, sync_method="barrier", set=["gateway.lanes=16"])
def reused_name(w):
    """Volumes are deleted while their gateway is down, and others get their names. The old clients redial."""
    cluster, (here, there) = w.cluster, w.other_hosts
    clients = [new_machine(w, here, program="tool") for _ in range(6)]
    with saving_nothing(w):
        for old in clients:
            run(w, old, [request("write", 0, BLOCK)])
        cluster.kill(here.gateway)
    successors = []
    for old in clients:
        old.boot.deposed = old.boot.barred = time.monotonic()
        cluster.insist("volume", "delete", old.volume, "--force", done=GONE)
        w.new_volume(old.volume, DENSE.size, there)
        with boot(w, there, old.volume, ["blank"]) as new:
            run(w, new, *cover("write", DENSE.size))
        successors.append(new)
        cluster.insist("volume", "detach", old.volume)
        cluster.run("volume", "attach", old.volume, "--gateway", here.gateway, "--timeout", "1s")
        with old.queue() as queue:
            queue.redial_seconds = 0.002
    tries = [w.spawn(old.submit, spread("read", MIB) + spread("write", MIB)) for old in clients]
    cluster.start()
    for thread, old, new in zip(tries, clients, successors):
        thread.join(10)  # It may be refused, or may wait.
        old.end()
        finish(w, boot_after(w, new, here))


@story
def dead_connection(w):
    """A TCP client dies with a write in the network. Its successor gets in only once that connection has ended."""
    old = new_machine(w, w.host, frontend="tcp", program="tool")
    with old.queue() as queue:
        queue.persist(lambda: None)
        old.boot.requests.append(write := request("write", 0, BLOCK))
        data = queue.start(write)

    def arrive_late():
        with suppress(OSError):
            queue.link.send(write.id, write.kind, write.offset, write.length, data=data)
        time.sleep(1)
        old.end()

    (network := threading.Timer(5, arrive_late)).start()
    new = boot_after(w, old, w.host, frontend="tcp", program="tool")
    run(w, new, [request("write", 0, BLOCK)], [request("flush")])
    network.join()
    finish(w, new)


@contextmanager
def stalling_path(w, stall_at):
    """Yields a cluster file. Its path to the first manager stalls at this TLS record, until the block ends."""
    stalled, healed = threading.Event(), threading.Event()

    def pump(source, sink, before_record):
        with suppress(OSError):
            while len(head := source.recv(5, socket.MSG_WAITALL)) == 5:
                record = head + source.recv(int.from_bytes(head[3:], "big"), socket.MSG_WAITALL)
                before_record()
                sink.sendall(record)
            time.sleep(0.2)
            sink.shutdown(socket.SHUT_WR)

    def stall_in_time():
        records = iter(range(1, stall_at))

        def before_record():
            if next(records, None) is None:
                stalled.set()
            if stalled.is_set():
                healed.wait()

        return before_record

    def forward(listener, manager, is_first):
        with suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(manager)
                # The other paths are a little slower, so that the command tries the first.
                w.spawn(pump, near, far, stall_in_time() if is_first else lambda: time.sleep(0.03))
                w.spawn(pump, far, near, lambda: None)

    text, file = (w.cluster.folder / "cluster.toml").read_text(), w.cluster.folder / "stalling.toml"
    with ExitStack() as stack:
        stack.callback(healed.set)
        for index, (address, port) in enumerate(re.findall(r'http = "(.*):(\d+)"', text)):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            text = text.replace(f'"{address}:{port}"', '"%s:%d"' % listener.getsockname())
            w.spawn(forward, listener, (address, int(port)), index == 0)
        file.write_text(text)
        yield file


@story_alone(light_load=True)
def late_command(w):
    """A forced detach succeeds at its second manager. Its first try arrives when another guest has the volume."""
    cluster, hosts = w.cluster, w.other_hosts
    machine = new_machine(w, hosts[0])
    for stall_at in range(4, 10):
        machine.end()
        with stalling_path(w, stall_at) as file:
            cluster.insist("--cluster", file, "volume", "detach", machine.volume, "--force")
            cluster.insist("volume", "attach", machine.volume, "--gateway", hosts[stall_at % 2].gateway)
            machine = boot_after(w, machine, hosts[stall_at % 2])
        time.sleep(2)
        if not is_served(w, machine.volume):
            return w.complain("ownership", f"a late repeat of a forced detach took {machine.volume} again")
        run(w, machine, spread("write", DENSE.size), [request("flush")])
    finish(w, machine)


@story_alone(light_load=True, sync_method="barrier")
def zeroed_while_running(w):
    """Pages of the shared memory turn to zeros beneath a gateway, which takes more writes and is then killed."""
    cluster, host = w.cluster, w.other_hosts[0]
    for share in (1, 0.5, 0.1):
        old = new_machine(w, host)
        with saving_nothing(w):
            run(w, old, spread("write", DENSE.size))
            old.boot.deposed = time.monotonic()
            for path in retain_dir(w, host.gateway).rglob(w.random.choice(["*.retained", "*.retained", "*.*"])):
                with open(path, "r+b", buffering=0) as file:
                    for offset in range(0, path.stat().st_size - BLOCK + 1, BLOCK):
                        if w.chance(share):
                            os.pwrite(file.fileno(), bytes(BLOCK), offset)
            run(w, old, spread("write", 4 * MIB, within=0))
            w.cut("--servers")
        cluster.kill(host.gateway)
        outlive_a_loss(w, old)
        cluster.wait_healthy()
