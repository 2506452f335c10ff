"""Steps that several stories share, and the list of all stories.

A story starts on a healthy cluster under load, and may leave processes stopped. It stays within what
the documents say that the cluster survives.
"""

import json
import os
import random
import re
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGHUP, SIGSTOP

from cluster import GONE, Stuck, wait_until
from record import BLOCK, contents
from workload import Shape, cover

STORIES = {}


class NotReached(Exception):
    """The story did not get into the state that it is about. That shows nothing, either way."""


def story(function):
    STORIES[function.__name__.replace("_", "-")] = function
    return function


def story_alone(**options):
    """For a story that needs these options of check.py, or changes its cluster for good. It is played once."""

    def register(function):
        function.options = options
        return story(function)

    return register


def require(condition, what):
    if not condition:
        raise NotReached(what)


def comes_true(condition, seconds):
    try:
        wait_until(condition, "", seconds)
        return True
    except Stuck:
        return False


def any_server(w, rack=None):
    return w.random.choice(w.cluster.named("server", rack))


def shuffled(w, items):
    return w.random.sample(items, len(items))


def start_all_but(w, *absent):
    w.cluster.start(*[name for name in w.cluster.layout if name not in absent])


def replace_with_blank_drives(w, server):
    for drive in w.cluster.drives(server):
        size = os.path.getsize(drive)
        w.cluster.erase(drive)
        with open(drive, "wb") as blank:
            blank.truncate(size)


def cut_rack_by_rack(w):
    """With the racks' managers and etcd members, or without them, so that more failovers finish."""
    whole_racks = w.chance()
    for rack in shuffled(w, w.cluster.racks):
        w.cut("--rack", rack) if whole_racks else w.cut(*w.cluster.named("server", rack))
        w.dwell(2.5)


def take_image(w, server):
    """Returns a function that puts one of the server's drives back to how it is now."""
    drive, image = w.random.choice(w.cluster.drives(server)), w.cluster.folder.parent / "old.img"
    w.cluster.signal(SIGSTOP, server)
    w.cluster.copy(drive, image)
    w.cluster.signal(SIGCONT, server)
    return lambda: w.cluster.copy(image, drive)


def erase_etcd(w):
    w.cluster.kill(*w.cluster.named("etcd"))
    for path in list((w.cluster.folder / "etcd").iterdir()):
        w.cluster.erase(path)


def copy_etcd(w, may_stop_managers=True):
    """Returns a function that stops etcd, and perhaps the managers, and puts it back to how it is now."""
    cluster, members = w.cluster, w.cluster.named("etcd")
    live, old = cluster.etcd, cluster.folder.parent / "old-etcd"
    cluster.signal(SIGSTOP, *members)
    cluster.copy(live, old)
    cluster.signal(SIGCONT, *members)

    def restore():
        cluster.kill(*members, *(cluster.named("manager") if may_stop_managers and w.chance() else []))
        cluster.copy(old, live)

    return restore


def restart_gateway(w):
    if w.chance(0.2):
        w.cluster.signal(SIGHUP, "gateway1")
    else:
        w.cluster.kill("gateway1")
        w.cluster.start("gateway1")


def insist_on_rebuild(w, *flags):
    """A claim that there is nothing to rebuild must be true."""
    result = w.cluster.insist("map", "rebuild", "--yes", *flags)
    if "nothing to rebuild" in result.stdout + result.stderr:
        time.sleep(8)
        if "gone backwards" in w.cluster.run("status").stdout:
            w.complain("commands", "map rebuild called an old map current")
            insist_on_rebuild(w, *flags)


def lose_and_rebuild_map(w):
    erase_etcd(w)
    w.cluster.start()
    insist_on_rebuild(w)


def set_faults(w, servers, **faults):
    """docs/design/drives.md lists them. They replace any that the servers' drives had."""
    w.cluster.note(f"faults of {servers}: {faults}")
    for server in servers:
        for drive in w.cluster.drives(server):
            new = Path(f"{drive}.faults{threading.get_ident()}")
            new.write_text(json.dumps(faults))
            new.replace(f"{drive}.faults")


@contextmanager
def faulty(w, servers, **faults):
    set_faults(w, servers, **faults)
    try:
        yield
    finally:
        set_faults(w, servers)


def slowed(w, servers, micros):
    return faulty(w, servers, delay_micros=micros)


@contextmanager
def saving_nothing(w):
    """Drives take writes, but for some seconds make none durable. It needs servers that use barriers."""
    servers = w.cluster.named("server")
    # A group that begins to peer on such drives takes no write until they recover.
    relief = threading.Timer(15, set_faults, [w, servers])
    with faulty(w, servers, barrier_delay_micros=3_000_000):
        time.sleep(0.1)
        relief.start()
        try:
            yield
        finally:
            relief.cancel()


@contextmanager
def frozen(w, *names):
    w.cluster.signal(SIGSTOP, *names)
    try:
        yield
    finally:
        w.cluster.signal(SIGCONT, *names)


@contextmanager
def stuttering(w, names):
    """Every second or so, one of these processes freezes for a moment."""
    over = threading.Event()

    def stutter():
        while not over.wait(random.uniform(0, 2)):
            name = random.choice(names)
            w.cluster.signal(SIGSTOP, name)
            time.sleep(random.uniform(0, 0.6))
            w.cluster.signal(SIGCONT, name)

    thread = w.spawn(stutter)
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def slow_until_in_the_way(w, server, micros):
    """A drive that limps is rightly left out. So it recovers if it has been, once the story has asked for health."""
    over, w.cluster.wants_health = threading.Event(), False

    def watch():
        while not over.wait(2):
            if w.cluster.wants_health and re.search(rf"{server}\b\S* is limping", w.cluster.run("status").stdout):
                return set_faults(w, [server])

    with slowed(w, [server], micros):
        thread = w.spawn(watch)
        try:
            yield
        finally:
            over.set()
            thread.join()


def second_fault(w):
    """Something that stays wrong throughout a story, but should cost only time."""
    if w.chance():
        return slow_until_in_the_way(w, any_server(w), w.random.choice([5_000, 30_000]))
    return stuttering(w, [*w.cluster.named("manager"), "gateway1"])


@contextmanager
def extra_volume(w, name, size, **guest_options):
    """A volume that is idle unless the story uses it. It is read back before it is deleted."""
    guest = w.new_guest(name, Shape(size), **{"queues": 0} | guest_options)
    try:
        yield guest
    except NotReached:
        w.cluster.start()
        remove_extra_volume(w, name)
        raise
    remove_extra_volume(w, name)


def remove_extra_volume(w, name):
    wait_until(w.guests[name].is_up, f"{name} to boot")
    w.do(f"{name} to be read back", w.guests[name].read_back)
    w.stop_guest(name)
    w.cluster.insist("volume", "delete", "--purge", name, "--with-snapshots", done=GONE)


def fill(w, guest, size=None):
    """Writes and saves all of a volume, or its start. Returns the write of each mebibyte."""
    batches = cover("write", size or guest.shape.size)
    w.complete(guest.volume, *batches)
    return [write for (write,) in batches[:-1]]


def find_blocks(drive, is_wanted):
    with open(drive, "rb") as file:
        for number, block in enumerate(iter(lambda: file.read(BLOCK), b"")):
            if is_wanted(block):
                yield number * BLOCK


def holders(w, write):
    """For each server whose drives have the write's first block, returns where. Erased blocks are found too."""
    wanted, found = contents(write.id, write.offset, BLOCK), {}
    for server in w.cluster.named("server"):
        for drive in w.cluster.drives(server):
            for offset in find_blocks(drive, wanted.__eq__):
                found.setdefault(server, []).append((drive, offset))
    return found


def damage(w, places, at=1000):
    w.cluster.note(f"damage {places}")
    for drive, offset in places:
        with open(drive, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"rot", offset + at)


def obey_until_served(w, command, or_confirm=False):
    """Repeats `trust-survivor` or `accept-loss` for all groups."""
    probe = w.probe("write", "flush", "read")

    def is_served():
        time.sleep(2)
        if or_confirm:
            confirm_if_asked(w)
        w.cluster.run(command, "--all", "--yes")
        return not probe.is_alive() and not w.cluster.status()["groups"]["not_serving"]

    wait_until(is_served, f"service after {command}")


def says(w, words):
    return words in w.cluster.run("status").stdout


def destroy(w, *servers):
    w.cut(*servers)
    for server in servers:
        replace_with_blank_drives(w, server)


def destroy_two_racks(w):
    """That costs no saved write, if every group has counted copies in three racks."""
    destroy(w, *[server for rack in shuffled(w, w.cluster.racks)[:2] for server in w.cluster.named("server", rack)])
    w.cluster.start()
    obey_until_served(w, "trust-survivor", or_confirm=True)


def retain_dir(w, gateway):
    settings = Path(w.cluster.layout[gateway]["config"]).read_text()
    return Path(re.search(r'retain-dir = "(.*)"', settings)[1])


@contextmanager
def by_hand(w, *words, through=()):
    """Runs a process of Holdfast's that `holdfast local` knows nothing of."""
    log = w.cluster.folder / "logs" / w.new_name("by-hand")
    with open(log, "w") as file:
        process = w.cluster.spawn(*words, through=through, stdout=file, stderr=file)
    try:
        yield process
    finally:
        process.kill()
        process.wait()
        if "panicked" in log.read_text():
            w.complain("crashes", f"see {log}")


def confirm_if_asked(w):
    if "map confirm" in w.cluster.run("status").stdout:
        w.cluster.run("map", "confirm")


def copies_on(w, *servers):
    return sum(drive["groups"] for drive in w.cluster.status()["drives"] if drive["server"] in servers)


def adopt(w, drives):
    """After they have been moved. Each goes to the server that lists it."""
    w.cluster.must("drive", "adopt", *drives)
