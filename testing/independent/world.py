"""A cluster, its tenants and the record, with the steps that all the stories share."""

import itertools
import random
import re
import threading
import time
import traceback
from collections import Counter
from contextlib import contextmanager

from cluster import EXISTS, PATIENCE, Stuck, wait_until
from guest import Guest
from host import VOLUME_IDS, Ended, Host
from keeper import Keeper
from mover import Mover
from record import NEVER, Record
from tenant import Tenant
from workload import DENSE, MIB, Shape, cover, request, spread

MOST_MEMORY = 1 << 30  # For one process. With these small drives, each should need a small part of that.


def describe(volume):
    return f"{volume['name']}: {volume['size_bytes']} bytes, {volume['limits']['iops']} iops"


class World:
    def __init__(self, cluster, network, seed, pause, unaligned):
        self.cluster, self.network, self.random = cluster, network, random.Random(seed)
        self.pause, self.unaligned = pause, unaligned
        self.record, self.reached, self.has_second_fault = Record(), Counter(), False
        self.hosts = [Host(name, cluster.folder / name) for name in cluster.named("gateway")]
        self.host, self.other_hosts = self.hosts[0], self.hosts[1:]  # The others run only a story's guests.
        self.guests, self.tenants, self.tenants_may_act = {}, [], threading.Event()
        self.pools = []  # If there are any, each new volume goes to one at random.
        self.mover = None
        self.full_names = {}  # Of each volume's first attachment, from the URI.
        self._adding, self._numbers = threading.Lock(), itertools.count(1)

    def admit_guests(self):
        """One volume is always loaded. Another is idle, so that a probe there waits for nobody."""
        self.new_guest("steady", DENSE)
        self.new_guest("idle", DENSE, queues=0)

    def admit_tenants(self, most_snapshots, scattered_mib):
        """Also a guest for each other way in, and a cold one, most of whose blocks are written only once."""
        self.new_guest("ring", DENSE, frontend="vhost", slowness=2)
        self.new_guest("through", DENSE, queues=1, frontend="write-through", slowness=2)
        self.new_guest("remote", DENSE, queues=1, frontend="tcp", slowness=2)
        self.new_guest("cold", Shape(16 * MIB), queues=1, slowness=20)
        self.complete("cold", *cover("write", 16 * MIB))
        scattered = Shape(scattered_mib * MIB, stride=1021)
        self.tenants = [
            Tenant(self, "a", DENSE, most_snapshots),
            Tenant(self, "b", scattered, most_snapshots),
        ]
        for tenant in self.tenants:
            self.spawn(tenant.keep_acting)
        self.tenants_may_act.set()

    def admit_keeper(self, most_snapshots):
        self.tenants.append(keeper := Keeper(self, self.new_name("k"), most_snapshots))
        self.spawn(keeper.keep_acting)
        self.tenants_may_act.set()

    def admit_mover(self) -> None:
        self.mover = Mover(self)
        self.spawn(self.mover.keep_acting)

    def new_name(self, stem):
        return f"{stem}{next(self._numbers)}"

    def any_pool(self) -> list[str]:
        return ["--pool", self.random.choice(self.pools)] if self.pools else []

    def new_volume(self, volume, size, host, frontend="nbd", pool=None):
        placement = ["--pool", pool] if pool else self.any_pool()
        cache = "write-through" if frontend == "write-through" else "write-back"
        self.cluster.insist("volume", "create", volume, "--size", size, "--cache", cache, *placement, done=EXISTS)
        uri = self.cluster.insist("volume", "uri", volume, "--gateway", host.gateway).stdout
        self.full_names[volume] = re.search(r"///(.*)\?", uri)[1]
        VOLUME_IDS[volume] = re.search(r"~(\w+)", uri)[1]
        if frontend == "tcp":
            self.cluster.insist("credential", "issue", "nbd-client", volume, "--volume", volume)

    def new_guest(self, volume, shape, queues=2, frontend="nbd", slowness=1, pool=None):
        self.new_volume(volume, shape.size, self.host, frontend, pool)
        guest = self.guests[volume] = Guest(self, volume, shape, ["blank"], queues, frontend, slowness)
        wait_until(guest.is_up, f"{volume} to be read")
        return guest

    def stop_guest(self, volume):
        guest = self.guests.pop(volume)
        guest.stopping = True
        self.wait_for(guest.thread, f"{volume}'s last answers")

    def spawn(self, function, *arguments):
        def guarded():
            try:
                function(*arguments)
            except Stuck as stuck:
                self.complain("service", str(stuck))
            except Ended:
                pass
            except Exception:
                self.complain("harness", traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def wait_for(self, thread, what, seconds=PATIENCE):
        thread.join(seconds)
        if thread.is_alive():
            raise Stuck(f"waited {seconds} s for {what}")

    def do(self, what, function, *arguments):
        """For anything that waits for a guest's answers, and so could wait for ever."""
        self.wait_for(self.spawn(function, *arguments), what)

    def add_boot(self, boot):
        with self._adding:
            self.record.boots.append(boot)
            return len(self.record.boots) - 1

    def complain(self, promise, text):
        self.record.troubles.append([time.monotonic(), promise, text])
        self.cluster.note(f"TROUBLE [{promise}] {text}")
        self.cluster.run("status")

    def dwell(self, longest):
        """Short waits are likelier, because most races are short."""
        time.sleep(longest * self.random.random() ** 2)

    def chance(self, probability=0.5):
        return self.random.random() < probability

    def cut(self, *what):
        """A gateway among them takes its host and guests with it."""
        hosts = [host for host in self.hosts if host.gateway in what or "--all" in what]
        for host in hosts:
            host.lose_power()
        self.cluster.power_cut(what, self.random.randrange(1 << 32))
        for host in hosts:
            host.regain_power()

    def cut_site(self, sparing=()):
        self.cut(*[name for name in self.cluster.layout if name not in sparing] if sparing else ["--all"])

    @contextmanager
    def during(self, periods, *details):
        period = [time.monotonic(), NEVER, *details]
        periods.append(period)
        try:
            yield
        finally:
            period[1] = time.monotonic()

    def send(self, volume, *batches):
        """Returns a thread that has the volume's guest send these batches, one after the other."""
        guest = self.guests[volume]

        def run():
            wait_until(guest.is_up, f"{volume} to boot", 3 * PATIENCE)
            for batch in batches:
                guest.submit(batch)

        return self.spawn(run)

    def complete(self, volume, *batches):
        self.wait_for(self.send(volume, *batches), f"{volume}'s requests to be answered")

    def probe(self, *kinds, volume="idle"):
        """Sends requests of these kinds to every mebibyte of a volume, and so to many groups."""
        batches = [[request(kind)] if kind == "flush" else spread(kind, DENSE.size) for kind in kinds]
        return self.send(volume, *batches)

    def outage(self, seconds):
        """Call while servers run in one rack at most. Nothing that saves data may then succeed."""
        with self.during(self.record.outages):
            self.probe("write", volume="steady")
            self.probe("flush")
            time.sleep(seconds)
            self.probe("flush")
            time.sleep(0.3)

    def expect_service(self, when):
        probe = self.probe("write", "flush", "read")

        def is_served():
            probe.join(5)
            return not probe.is_alive()

        wait_until(is_served, f"guests to be served {when}")
        wait_until(lambda: not self.cluster.json("status")["groups"]["not_serving"], f"all groups {when}")

    def check_memory(self):
        for name, peak in self.cluster.peak_memory().items():
            if peak > MOST_MEMORY:
                self.complain("memory", f"{name} has used {peak // MIB} MiB")

    def settle(self):
        """Ends a round: all must be healthy, and everything is listed and read back."""
        self.cluster.start()
        self.expect_service("with everything running")
        self.cluster.wait_healthy()
        self.tenants_may_act.clear()
        for tenant in self.tenants:
            if not tenant.busy.acquire(timeout=PATIENCE):
                raise Stuck(f"tenant {tenant.name}'s command does not finish on a healthy cluster")
        volumes, owners = self.cluster.json("volume", "list"), [tenant.name for tenant in self.tenants]
        listed = [volume["name"] for volume in volumes]
        listed += [describe(volume) for volume in volumes if volume["name"] in owners]
        listed += [f"{s['volume']}@{s['name']}" for s in self.cluster.json("snapshot", "list")]
        listed = [name for name in listed if not any(tenant.is_unlisted(name) for tenant in self.tenants)]
        expected = [*self.guests, *(name for tenant in self.tenants for name in tenant.names())]
        self.record.listings.append([time.monotonic(), expected, listed])
        reader = self.spawn(self._read_back)
        wait_until(lambda: not reader.is_alive(), "everything to be read back")
        if self.mover:
            self.mover.await_the_last()
        for tenant in self.tenants:
            tenant.busy.release()
        self.tenants_may_act.set()

    def _read_back(self):
        for owner in [self, *self.tenants]:
            for guest in owner.guests.values():
                wait_until(guest.is_up, f"{guest.volume} to boot")
                guest.read_back()
        for tenant in self.tenants:
            for name in self.random.sample(tenant.snapshots, min(3, len(tenant.snapshots))):
                tenant.read_snapshot(name)
