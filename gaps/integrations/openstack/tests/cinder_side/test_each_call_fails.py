"""Each call to Holdfast fails in turn, before and after it takes effect, in every operation that changes anything.

Every later call fails too, as in an outage, so the driver cannot tidy up. The operation is then repeated, or else its
record is deleted. Either way no volume may be lost, and nothing left behind.
"""

import contextlib
import itertools
import uuid
from collections.abc import Callable
from typing import NamedTuple

import pytest
from cinder import exception, objects
from cinder.volume import group_types
from holdfast_openstack import api, attachments
from holdfast_openstack.api import path
from oslo_utils import timeutils

GIB = 1 << 30
NOVA = {"host": "hv2", "holdfast": {"gateway": "gateway2", "instance": "vm"}}


class Case(NamedTuple):
    act: Callable
    # Checks that it took effect.
    check: Callable
    # What Cinder does to be rid of it, whether it succeeded or not.
    undo: Callable = lambda: None


class Scene:
    """Its volume holds "old" before and after each case."""

    def __init__(self, cinder, glance):
        self.cinder, self.driver, self.context, self.glance = cinder, cinder.driver, cinder.context, glance
        self.api, self.volume = cinder.driver._api, cinder.volume(b"old")

    def show(self, volume):
        return self.api.find(path("volumes", volume.name))

    def holds(self, volume, data=b"old"):
        return self.cinder.read(volume) == data

    def snapshot(self):
        self.driver.create_snapshot(snapshot := self.cinder.snapshot_record(self.volume))
        return snapshot

    def group(self, cls):
        specs = {"consistent_group_snapshot_enabled": "<is> True"}
        kind = group_types.create(self.context, str(uuid.uuid4()), specs)["id"]
        return cls(self.context, id=str(uuid.uuid4()), group_type_id=kind)

    def inventory(self):
        keys = ("id", "snapshots", "attachments", "labels", "serial", "limits")
        return {it["name"]: [it[key] for key in keys] for it in self.api.pages("volumes", "name")}


def create(s):
    new = s.cinder.record()
    return Case(lambda: s.driver.create_volume(new), lambda: s.show(new), lambda: s.driver.delete_volume(new))


def delete(s):
    s.driver.initialize_connection(doomed := s.cinder.volume(), {"host": "gateway1"})

    def act():
        s.driver.delete_volume(doomed)

    return Case(act, lambda: not s.show(doomed), act)


def extend(s):
    size = s.volume.size = s.show(s.volume)["size_bytes"] // GIB + 1
    return Case(lambda: s.driver.extend_volume(s.volume, size), lambda: s.show(s.volume)["size_bytes"] == size * GIB)


def retype(s):
    def to(kind):
        return lambda: s.driver.retype(s.context, s.volume, {"id": kind}, {}, {})

    limited = s.cinder.type(total_iops_sec="500")
    return Case(to(limited), lambda: s.show(s.volume)["limits"]["iops"] == 500, to(s.cinder.plain))


def transfer(s):
    def to(project):
        return lambda: s.driver.accept_transfer(s.context, s.volume, "user", project)

    return Case(to("other"), lambda: s.show(s.volume)["labels"]["openstack/project"] == "other", to("tenant"))


def snapshot(s):
    new = s.cinder.snapshot_record(s.volume)
    return Case(
        lambda: s.driver.create_snapshot(new),
        lambda: s.show(s.volume)["snapshots"] == 1,
        lambda: s.driver.delete_snapshot(new),
    )


def delete_snapshot(s):
    doomed = s.snapshot()

    def act():
        s.driver.delete_snapshot(doomed)

    return Case(act, lambda: s.show(s.volume)["snapshots"] == 0, act)


def revert(s):
    earlier = s.snapshot()
    s.cinder.write(s.volume, b"new")
    s.driver.initialize_connection(s.volume, {"host": "gateway1"})

    def act():
        s.driver.revert_to_snapshot(s.context, s.volume, earlier)

    return Case(act, lambda: s.holds(s.volume), lambda: (act(), s.driver.delete_snapshot(earlier)))


def clone_snapshot(s):
    source, new = s.snapshot(), s.cinder.record(size=2)
    return Case(
        lambda: s.driver.create_volume_from_snapshot(new, source),
        lambda: s.holds(new) and s.show(new)["size_bytes"] == 2 * GIB,
        lambda: (s.driver.delete_volume(new), s.driver.delete_snapshot(source)),
    )


def clone(s):
    new = s.cinder.record(source_volid=s.volume.id)
    return Case(
        lambda: s.driver.create_cloned_volume(new, s.volume),
        lambda: s.holds(new) and s.show(s.volume)["snapshots"] == 0,
        lambda: s.driver.delete_volume(new),
    )


def attach(s):
    return Case(
        lambda: s.driver.initialize_connection(s.volume, NOVA),
        lambda: s.show(s.volume)["gateway"] == "gateway2",
        lambda: s.driver.terminate_connection(s.volume, NOVA),
    )


def detach(s):
    attaching = attach(s)
    attaching.act()
    return Case(attaching.undo, lambda: not s.show(s.volume)["attachments"], attaching.undo)


def gateways(s):
    return [it["gateway"] for it in s.show(s.volume)["attachments"]]


def migrate(s):
    s.driver.initialize_connection(s.volume, NOVA)
    return Case(
        lambda: s.driver.initialize_connection(s.volume, {"holdfast": {"gateway": "gateway1", "instance": "vm"}}),
        lambda: gateways(s) == ["gateway2", "gateway1"],
        lambda: s.driver.terminate_connection(s.volume, None),
    )


def on_a_dead_host(s):
    s.api.post(path("volumes", s.volume.name, "attach"), **attachments.User.instance("gateway3", "vm")._asdict())


def force_detach(s):
    on_a_dead_host(s)

    def act():
        s.driver.terminate_connection(s.volume, None)

    return Case(act, lambda: not gateways(s) and s.show(s.volume)["deposed"], act)


def evacuate(s):
    on_a_dead_host(s)
    s.driver.terminate_connection(s.volume, {"holdfast": {"gateway": "gateway3", "instance": "vm"}})
    return Case(
        lambda: s.driver.initialize_connection(s.volume, {"holdfast": {**NOVA["holdfast"], "evacuates": True}}),
        lambda: gateways(s) == ["gateway2"],
        lambda: s.driver.terminate_connection(s.volume, None),
    )


def download(s):
    new = s.cinder.volume()

    def undo():
        for _ in s.api.polls("the gateway to report that qemu-img has gone"):
            with contextlib.suppress(exception.VolumeIsBusy):
                return s.driver.delete_volume(new)

    return Case(
        lambda: s.driver.copy_image_to_volume(s.context, new, s.glance, "image"),
        lambda: s.holds(new, b"pla"),
        undo,
    )


def upload(s):
    source, s.glance.data = s.cinder.volume(b"old"), b"..."
    return Case(
        lambda: s.driver.copy_volume_to_image(s.context, source, s.glance, {"id": "new", "disk_format": "raw"}),
        lambda: s.glance.data == b"old" and s.show(source)["snapshots"] == 0,
        lambda: s.driver.delete_volume(source),
    )


def group_snapshot(s):
    group, other = s.group(objects.GroupSnapshot), s.cinder.volume()
    members = [s.cinder.snapshot_record(it) for it in (s.volume, other)]
    return Case(
        lambda: s.driver.create_group_snapshot(s.context, group, members),
        lambda: s.show(s.volume)["snapshots"] == s.show(other)["snapshots"] == 1,
        lambda: (
            s.driver.delete_group_snapshot(s.context, group, members),
            s.driver.delete_group(s.context, None, [other]),
        ),
    )


def delete_group(s):
    taking = group_snapshot(s)
    taking.act()
    return Case(taking.undo, lambda: s.show(s.volume)["snapshots"] == 0, taking.undo)


def clone_group(s):
    group = s.group(objects.Group)
    new = s.cinder.record(source_volid=s.volume.id, group_id=group.id)
    return Case(
        lambda: s.driver.create_group_from_src(s.context, group, [new], None, None, None, [s.volume]),
        lambda: s.holds(new) and s.show(s.volume)["snapshots"] == 0,
        lambda: s.driver.delete_group(s.context, group, [new]),
    )


def manage(s):
    """It takes over a volume that Cinder has given up, and which must be just as it was if that fails."""
    s.driver.unmanage(legacy := s.cinder.volume())
    new, before = s.cinder.record(volume_type_id=s.cinder.type(total_iops_sec="500")), s.inventory()

    def act():
        s.driver.manage_existing(new, {"source-name": legacy.name})
        new.launched_at = timeutils.utcnow()
        new.save()

    def undo():
        s.driver.delete_volume(new)
        if not new.launched_at:
            assert s.inventory() == before
            s.api.delete(path("volumes", legacy.name, id=s.show(legacy)["id"], purge=True))

    return Case(act, lambda: s.show(new)["id"] == before[legacy.name][0], undo)


def give_back(s):
    """Cinder fails after the driver has taken a volume over, and the record is deleted."""
    s.driver.unmanage(legacy := s.cinder.volume())
    new, before = s.cinder.record(), s.inventory()
    s.driver.manage_existing(new, {"source-name": legacy.name})

    def undo():
        s.driver.delete_volume(new)
        s.api.delete(path("volumes", legacy.name, id=s.show(legacy)["id"], purge=True))

    return Case(lambda: s.driver.delete_volume(new), lambda: s.inventory() == before, undo)


def unmanage(s):
    freed = s.cinder.volume()
    return Case(
        lambda: s.driver.unmanage(freed),
        lambda: s.show(freed)["labels"] == {},
        lambda: s.api.delete(path("volumes", freed.name, id=s.show(freed)["id"], purge=True)),
    )


class Outage(api.Error):
    pass


@contextlib.contextmanager
def outage(monkeypatch, first, takes_effect):
    """From the call of this number on. A poll counts as one call. Yields the calls that were reached."""
    ask, calls = api._ask, []

    def failing(manager, tls, method, target, *rest):
        if len(calls) > first:
            raise Outage
        if target != path("revision") and calls[-1:] != [(method, target)]:
            calls.append((method, target))
        if len(calls) <= first:
            return ask(manager, tls, method, target, *rest)
        if takes_effect:
            with contextlib.suppress(api.Error):
                ask(manager, tls, method, target, *rest)
        raise Outage

    with monkeypatch.context() as patch:
        patch.setattr(api, "_ask", failing)
        yield calls


OPERATIONS = [create, delete, extend, retype, transfer, snapshot, delete_snapshot, revert]
OPERATIONS += [clone_snapshot, clone, attach, detach, migrate, download, upload, group_snapshot, delete_group]
OPERATIONS += [clone_group, manage, give_back, unmanage]


def fail_each_call(scene, monkeypatch, operation):
    before = scene.inventory()

    def attempt(first, takes_effect, repeats):
        """Gives the method of the call that failed, if there were that many."""
        case = operation(scene)
        with outage(monkeypatch, first, takes_effect) as calls, contextlib.suppress(Outage):
            case.act()
            assert len(calls) <= first, f"it succeeded although {calls[-1]} failed"
        if repeats:
            case.act()
            assert case.check(), calls
        case.undo()
        assert scene.inventory() == before, calls
        return calls[first][0] if len(calls) > first else None

    for first in itertools.count():
        if (method := attempt(first, False, True)) is None:
            break
        attempt(first, False, False)
        if method != "GET":
            attempt(first, True, True)
            attempt(first, True, False)
    assert first > 0
    assert scene.holds(scene.volume)


@pytest.mark.parametrize("operation", OPERATIONS)
def test_no_volume_is_lost_or_left_behind(cinder, glance, monkeypatch, operation):
    fail_each_call(Scene(cinder, glance), monkeypatch, operation)


@pytest.mark.parametrize("operation", [force_detach, evacuate])
def test_nor_when_a_host_is_dead(cinder, cluster, glance, monkeypatch, operation):
    scene = Scene(cinder, glance)
    monkeypatch.setattr(attachments, "RESTART_SECONDS", 0)
    cluster.run("local power-cut gateway3")
    try:
        fail_each_call(scene, monkeypatch, operation)
    finally:
        cluster.run("local start")
