"""Stories in which the network is partitioned. They are dealt at random only with --partitions."""

import re
import socket
import threading
import time
from contextlib import suppress
from itertools import permutations

from faults import (
    any_server,
    copy_etcd,
    destroy,
    erase_etcd,
    extra_volume,
    fill,
    insist_on_rebuild,
    obey_until_served,
    require,
    restart_gateway,
    shuffled,
    slowed,
    start_all_but,
    story,
)
from network import HOST
from record import SECTOR, contents
from workload import DENSE, MIB

NETWORK_STORIES = []


def network_story(function):
    NETWORK_STORIES.append(function.__name__.replace("_", "-"))
    return story(function)


def losing(w, links):
    w.cluster.note(f"losing {links}")
    return w.network.losing(links)


def isolating(w, rack):
    return losing(w, [link for link in permutations([HOST, *w.cluster.racks], 2) if rack in link])


@network_story
def split_racks(w):
    """No rack hears another, although the gateway hears them all. Nothing may be saved."""
    with losing(w, list(permutations(w.cluster.racks, 2))):
        w.outage(3)
        w.random.choice([lambda: None, lambda: w.cut("--servers"), lambda: w.cut(any_server(w))])()


@network_story
def broken_links(w):
    """Links fail in one direction or both, while a server or the gateway fails too."""
    links = list(permutations([HOST, *w.cluster.racks], 2))
    for _ in range(3):
        with losing(w, w.random.sample(links, w.random.randint(1, 3))):
            w.dwell(4)
            w.random.choice([lambda: None, lambda: w.cut(any_server(w)), lambda: restart_gateway(w)])()
            w.dwell(4)
        w.cluster.start()


@network_story
def cut_off_rack(w):
    """The others go on without one rack, and lose power with the map. That rack's servers never restart."""
    cluster, restore, rack = w.cluster, copy_etcd(w), w.random.choice(w.cluster.racks)
    stale = cluster.named("server", rack)
    with isolating(w, rack):
        w.expect_service(f"while {rack} is cut off")
        w.dwell(3)
        w.cut_site(sparing=stale)
    restore() if w.chance(0.7) else erase_etcd(w)
    fresh = [server for server in cluster.named("server") if server not in stale]
    w.random.shuffle(fresh)
    while fresh:
        start_all_but(w, *fresh)
        time.sleep(3)
        cluster.run("map", "rebuild", "--yes")
        fresh.pop()
    cluster.start()
    insist_on_rebuild(w)


def between(one, other):
    return [link for a in one for b in other for link in ((a, b), (b, a))]


def any_partition(w):
    """Two sides, or two sides that some racks bridge, or one rack that is deaf or mute, or links at random."""
    places = shuffled(w, [HOST, *w.cluster.racks])
    links, cut = list(permutations(places, 2)), w.random.randint(1, len(places) - 1)
    racks = [place for place in places if place != HOST]
    return w.random.choice(
        [
            between(places[:cut], places[cut:]),
            between(racks[:1], racks[1:]),
            between(racks[:2], racks[2:]),
            between(places[:1], places[1:2]),
            [link for link in links if link[cut % 2] == places[0]],
            w.random.sample(links, len(links) // 3),
        ]
    )


@network_story
def shifting_partitions(w, ending=lambda: None, afterwards=lambda: None):
    """Each partition gives way to another before the groups have come to rest, while servers and the site fail."""
    cluster, servers = w.cluster, w.cluster.named("server")
    steps = [lambda: None] * 4 + [lambda: w.cut(any_server(w))] * 2 + [lambda: w.spawn(cluster.start)] * 2
    steps += [lambda: (w.cut("--servers"), w.spawn(cluster.start)), lambda: (w.cut_site(), w.spawn(cluster.start))]
    with extra_volume(w, w.new_name("cold"), 32 * MIB, queues=1, slowness=5) as guest:
        fill(w, guest)
        with slowed(w, servers, w.random.choice([0, 10_000, 40_000])):
            for step in range(10):
                with losing(w, any_partition(w)):
                    time.sleep(w.random.choice([0.3, 0.6, 1, 2, 5]))
                    w.random.choice(steps)() if step < 9 else ending()
                    w.dwell(2)
        cluster.start()
        afterwards()


@network_story
def partitions_and_death(w):
    """Whatever state partitions have left, no saved write is on one drive alone.

    A group that could reach no witness has saved to two drives, so its survivor may have to be trusted.
    The command does nothing to any group for which `status` does not advise it.
    """

    def ending():
        w.cut_site() if w.chance() else w.cut("--servers")
        destroy(w, any_server(w))

    shifting_partitions(w, ending, lambda: obey_until_served(w, "trust-survivor"))


@network_story
def wiretap(w):
    """Nothing that a guest writes, and no volume's name, crosses a link in the clear."""
    packets, is_over = [], threading.Event()

    def listen():
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as tap:  # Every protocol
            tap.settimeout(0.1)
            while not is_over.is_set():
                with suppress(TimeoutError):
                    packet, (device, *_) = tap.recvfrom(1 << 16)
                    packets.extend([packet[:4096]] * (device != "lo"))

    listening = w.spawn(listen)
    with extra_volume(w, w.new_name("confidential"), DENSE.size) as guest:
        writes = fill(w, guest)
    is_over.set()
    listening.join()
    heard = b"".join(packets)
    require(len(heard) > MIB, "the tap heard next to nothing")
    stamps = [contents(write.id, write.offset, SECTOR)[:8] for write in writes]
    if b"confidential" in heard or any(re.search(b"(%s.{8}){8}" % re.escape(it), heard, re.S) for it in stamps):
        w.complain("trust", "a volume's name or data crossed a link in the clear")
