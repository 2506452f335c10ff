"""Steps that several stories share, and the list of all stories.

A story starts on a healthy cluster under load, and may leave processes stopped. It stays within what
the documents say that the cluster survives.
"""

import os
import time
from signal import SIGCONT, SIGHUP, SIGSTOP

STORIES = {}


def story(function):
    STORIES[function.__name__.replace("_", "-")] = function
    return function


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


def copy_etcd(w):
    """Returns a function that stops etcd, and perhaps the managers, and puts it back to how it is now."""
    cluster, members = w.cluster, w.cluster.named("etcd")
    live, old = cluster.folder / "etcd", cluster.folder.parent / "old-etcd"
    cluster.signal(SIGSTOP, *members)
    cluster.copy(live, old)
    cluster.signal(SIGCONT, *members)

    def restore():
        cluster.kill(*members, *(cluster.named("manager") if w.chance() else []))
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
