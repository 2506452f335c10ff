"""A cluster, its tenants and the record, with the steps that all the stories share."""

import random
import threading
import time
import traceback
from contextlib import contextmanager

from cluster import PATIENCE, Stuck, wait_until
from guest import MIB, Guest, Host, HostLost, Shape, request
from record import BLOCK, NEVER, Record
from tenant import Tenant

DENSE = Shape(8 * MIB)


class World:
    def __init__(self, cluster, network, seed, pause, unaligned):
        self.cluster, self.network, self.random = cluster, network, random.Random(seed)
        self.pause, self.unaligned = pause, unaligned
        self.record, self.host = Record(), Host(cluster.folder / "gateway1")
        self.guests, self.tenants, self.tenants_may_act = {}, [], threading.Event()
        self._adding = threading.Lock()

    def admit_tenants(self, most_snapshots, scattered_mib):
        """Also makes a volume that is always loaded, and an idle one where a probe waits for nobody."""
        for name, queues in [("steady", 2), ("idle", 0)]:
            self.guests[name] = self.new_guest(name, DENSE, queues)
        scattered = Shape(scattered_mib * MIB, stride=1021)
        self.tenants = [
            Tenant(self, "a", DENSE, most_snapshots),
            Tenant(self, "b", scattered, most_snapshots),
        ]
        self.tenants_may_act.set()

    def new_guest(self, volume, shape, queues):
        self.cluster.insist("volume", "create", volume, "--size", shape.size)
        self.cluster.insist("volume", "uri", volume)
        guest = Guest(self, volume, shape, ["blank"], queues)
        wait_until(guest.is_up, f"{volume} to be read")
        return guest

    def spawn(self, function):
        def guarded():
            try:
                function()
            except Stuck as stuck:
                self.complain("service", str(stuck))
            except HostLost:
                pass
            except Exception:
                self.complain("harness", traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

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
        self.cluster.must("local", "power-cut", *what, "--seed", self.random.randrange(1 << 32))

    def cut_site(self, sparing=()):
        self.host.powered.clear()
        self.host.cuts += 1
        self.cut(*[name for name in self.cluster.layout if name not in sparing] if sparing else ["--all"])
        self.host.powered.set()

    @contextmanager
    def during(self, periods):
        period = [time.monotonic(), NEVER]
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

    def probe(self, *kinds, volume="idle"):
        """Sends requests of these kinds to every mebibyte of a volume, and so to many groups."""

        def spread(kind):
            return [request(kind, at, BLOCK) for at in range(MIB // 2, DENSE.size, MIB)]

        return self.send(volume, *[[request(kind)] if kind == "flush" else spread(kind) for kind in kinds])

    def outage(self, seconds):
        """Call while servers run in one rack at most. Nothing that saves data may then succeed."""
        with self.during(self.record.outages):
            self.probe("write", volume="steady")
            time.sleep(seconds)
            self.probe("flush")
            time.sleep(0.3)

    def expect_service(self, when):
        probe = self.probe("write", "flush", "read")
        wait_until(lambda: not probe.is_alive(), f"guests to be served {when}")
        wait_until(lambda: not self.cluster.json("status")["groups"]["not_serving"], f"all groups {when}")

    def settle(self):
        """Ends a round: all must be healthy, and everything is listed and read back."""
        self.cluster.start()
        self.expect_service("with everything running")
        self.cluster.must("wait", "healthy", "--timeout", f"{PATIENCE}s")
        self.tenants_may_act.clear()
        for tenant in self.tenants:
            if not tenant.busy.acquire(timeout=PATIENCE):
                raise Stuck(f"tenant {tenant.name}'s command does not finish on a healthy cluster")
        listed = [volume["name"] for volume in self.cluster.json("volume", "list")]
        listed += [f"{s['volume']}@{s['name']}" for s in self.cluster.json("snapshot", "list")]
        expected = [*self.guests, *(name for tenant in self.tenants for name in tenant.names())]
        self.record.listings.append([time.monotonic(), expected, listed])
        reader = self.spawn(self._read_back)
        wait_until(lambda: not reader.is_alive(), "everything to be read back")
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
