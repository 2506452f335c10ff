"""Nova's sequences of calls, with a plain NBD client as the guest."""

import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest
from cinder import exception, objects
from holdfast_openstack import api
from holdfast_openstack.cinder.connector import Connector
from holdfast_openstack.connection import address_of
from oslo_utils import timeutils


def nova(host, instance="vm", **more):
    return {"host": f"hv{host}", "holdfast": {"gateway": f"gateway{host}", "instance": instance, **more}}


def attached(cluster, volume):
    return [(it["gateway"], it["state"]) for it in cluster.show(volume)["attachments"]]


def test_a_migration_is_cancelled_and_then_made_with_its_unflushed_writes(cinder, cluster):
    driver, volume = cinder.driver, cinder.volume()
    assert driver.initialize_connection(volume, nova(2)) == driver.initialize_connection(volume, nova(2))
    with cinder.open(volume, nova(2)) as source:
        driver.initialize_connection(volume, nova(3))
        driver.terminate_connection(volume, nova(3))
        driver.remove_export(cinder.context, volume)
        source.put(b"old")
        destination = cinder.open(volume, nova(3))
        assert attached(cluster, volume) == [("gateway2", "active"), ("gateway3", "incoming")]
        assert destination.get() == b"old"
    for _ in range(2):
        driver.terminate_connection(volume, nova(2))
        assert attached(cluster, volume) == [("gateway3", "active")]
    with destination:
        destination.put(b"new")
    driver.terminate_connection(volume, nova(3))
    assert cinder.read(volume) == b"new"


def test_nobody_else_gets_or_ends_a_guests_attachment(cinder, cluster):
    volume = cinder.volume()
    with cinder.open(volume, nova(2)) as guest:
        for other in (nova(2, "other"), nova(3, "other"), {"host": "gateway2"}):
            with pytest.raises(api.Conflict, match="in use"):
                cinder.driver.initialize_connection(volume, other)
            cinder.driver.terminate_connection(volume, other, force=True)
        with pytest.raises(exception.VolumeIsBusy):
            cinder.driver.delete_volume(volume)
        guest.put(b"new")
    assert attached(cluster, volume) == [("gateway2", "active")]


def test_a_forced_detach_ends_both_sides_of_a_migration_but_not_an_operators_attachment(cinder, cluster):
    volume = cinder.volume()
    for host in (2, 3):
        cinder.driver.initialize_connection(volume, nova(host))
    cinder.driver.terminate_connection(volume, None)
    assert attached(cluster, volume) == []
    cluster.run(f"volume attach {volume.name}")
    cinder.driver.terminate_connection(volume, None)
    with pytest.raises(exception.VolumeIsBusy):
        cinder.driver.delete_volume(volume)


def test_a_volume_that_a_dead_service_left_attached_can_be_deleted(cinder, cluster):
    volume = cinder.volume()
    cinder.driver.initialize_connection(volume, {"host": "gateway1"})
    cinder.driver.delete_volume(volume)
    assert volume.name not in cluster.run("volume list")


@pytest.mark.parametrize("connector", [nova(2), {"host": "gateway2"}])
def test_nothing_is_deleted_or_reverted_while_its_gateway_is_silent(cinder, cluster, connector):
    volume = cinder.volume(b"old")
    cinder.driver.create_snapshot(snapshot := cinder.snapshot_record(volume))
    with cinder.open(volume, connector) as guest:
        guest.put(b"new")
    cluster.run("local stop gateway2")
    try:
        while cluster.show(volume)["attachments"][0]["ready"]:
            time.sleep(0.1)
        with pytest.raises(exception.VolumeIsBusy):
            cinder.driver.delete_volume(volume)
        with pytest.raises(api.Conflict, match="may be in use"):
            cinder.driver.revert_to_snapshot(cinder.context, volume, snapshot)
    finally:
        cluster.run("local start")
    with cinder.open(volume, connector) as guest:
        assert guest.get() == b"new"


def test_a_stopped_instances_volume_is_not_deleted(cinder, cluster):
    cinder.driver.initialize_connection(volume := cinder.volume(), nova(2))
    with pytest.raises(exception.VolumeIsBusy) as refusal:
        cinder.driver.delete_volume(volume)
    assert attached(cluster, volume) == [("gateway2", "active")]
    cluster.run(str(refusal.value.__cause__).split("`holdfast ")[1].strip("`"))
    cinder.driver.delete_volume(volume)


def test_a_dead_host_loses_its_volumes_and_gets_no_more(cinder, cluster):
    volume, other = cinder.volume(), cinder.volume()
    with cinder.open(volume, nova(3)) as guest:
        guest.put(b"old")
    cluster.run("local power-cut gateway3")
    try:
        cinder.driver.terminate_connection(volume, nova(3))
        with cinder.open(volume, nova(2, evacuates=True)) as guest:
            assert guest.get() == b"old"
        assert cluster.show(volume)["deposed"] == []
        with pytest.raises(api.Unavailable, match="gateway gateway3 to serve"):
            cinder.new_driver(holdfast_timeout=7).initialize_connection(other, nova(3))
        assert attached(cluster, other) == []
    finally:
        cluster.run("local start")


def test_a_detach_waits_for_a_silent_gateways_unflushed_writes(cinder, cluster):
    volume, guest = cinder.volume(b"old"), nbd.NBD()
    address = cinder.driver.initialize_connection(volume, nova(3))["data"]
    guest.set_export_name(address["export"])
    guest.connect_unix(address["socket"])
    guest.pwrite(b"new".ljust(4096), 0)
    generation = cluster.show(volume)["generation"]
    cluster.kill("gateway3")
    try:
        cinder.driver.terminate_connection(volume, nova(3))
        assert attached(cluster, volume) == [("gateway3", "releasing")]
        for connector in (nova(2), nova(2, "other", evacuates=True)):
            with pytest.raises(api.Conflict, match="waits for gateway gateway3"):
                cinder.driver.initialize_connection(volume, connector)
        with pytest.raises(exception.VolumeIsBusy):
            cinder.driver.delete_volume(volume)
    finally:
        cluster.run("local start")
    assert cinder.read(volume) == b"new"
    assert generation in cluster.show(volume)["saved_generations"]


def test_a_forced_detach_takes_the_volume_but_no_detach_forgets_its_guest(cinder, cluster):
    cinder.driver.initialize_connection(volume := cinder.volume(), nova(3))
    cluster.kill("gateway3")
    try:
        for connector in (None, nova(3)):
            cinder.driver.terminate_connection(volume, connector)
            shown = cluster.show(volume)
            assert (shown["attachments"], [it["gateway"] for it in shown["deposed"]]) == ([], ["gateway3"])
    finally:
        cluster.run("local start")


@pytest.fixture
def attach_late(cinder, monkeypatch):
    """The attach takes effect only after the driver has given up, and has found nothing to undo."""

    def act(volume, connector):
        ask, held = api._ask, []

        def holding(*call):
            if not call[3].endswith("/attach"):
                return ask(*call)
            held.append(call)
            raise api.Error("it is late")

        with monkeypatch.context() as patch, pytest.raises(api.Error, match="it is late"):
            patch.setattr(api, "_ask", holding)
            cinder.driver.initialize_connection(volume, connector)
        return ask(*held[0])["attachments"][-1]

    return act


def test_an_attach_that_failed_and_landed_later_hinders_nothing(cinder, cluster, attach_late):
    volume = cinder.volume()
    attach_late(volume, nova(3, "other"))
    cinder.driver.initialize_connection(volume, nova(2))
    assert attached(cluster, volume) == [("gateway2", "active")]
    attach_late(volume, nova(3))
    cinder.driver.initialize_connection(volume, nova(1))
    assert attached(cluster, volume) == [("gateway2", "active"), ("gateway1", "incoming")]
    cinder.driver.terminate_connection(volume, None)
    attach_late(volume, nova(3))
    cinder.driver.delete_volume(volume)
    assert volume.name not in cluster.run("volume list")


def test_one_whose_address_another_driver_gave_out_is_kept(cinder, cluster, attach_late):
    volume = cinder.volume()
    address = address_of(attach_late(volume, nova(3))["uri"])
    record = objects.VolumeAttachment(cinder.context, volume_id=volume.id, attach_status="attached")
    record.create()
    record.connection_info = dict(address)
    record.save()
    with pytest.raises(exception.VolumeIsBusy):
        cinder.driver.delete_volume(volume)


def test_of_two_records_of_one_attachment_only_the_last_ends_it(cinder, cluster):
    volume, records = cinder.volume(), []
    # The first is of a migration that was rolled back during an outage, and the last is only reserved.
    for connector in (nova(2), nova(2), None):
        records.append(
            record := objects.VolumeAttachment(cinder.context, volume_id=volume.id, attach_status="attached")
        )
        record.create()
        if connector:
            cinder.driver.initialize_connection(volume, connector)
            record.connector = connector
            record.save()
    for record, left in zip(records, [[("gateway2", "active")], []], strict=False):
        cinder.driver.terminate_connection(volume, nova(2))
        record.destroy()
        assert attached(cluster, volume) == left


def pass_time(monkeypatch, seconds):
    now = timeutils.utcnow_ts
    monkeypatch.setattr(timeutils, "utcnow_ts", lambda: now() + seconds)


@pytest.mark.parametrize("how", ["deletes its record", "times out"])
def test_an_attach_whose_caller_has_given_up_is_undone(cinder, cluster, monkeypatch, how):
    volume, instance, ask = cinder.volume(), str(uuid.uuid4()), api._ask
    record = objects.VolumeAttachment(
        cinder.context, volume_id=volume.id, attach_status="reserved", instance_uuid=instance
    )
    record.create()

    def slow(*call):
        if call[3].endswith("/attach"):
            pass_time(monkeypatch, 60) if how == "times out" else record.destroy()
        return ask(*call)

    monkeypatch.setattr(api, "_ask", slow)
    with pytest.raises(api.Unavailable, match="given up"):
        cinder.driver.initialize_connection(volume, nova(2, instance))
    assert attached(cluster, volume) == []


def test_a_migrations_late_attach_is_undone_unasked(cinder, cluster, attach_late, monkeypatch):
    cinder.driver.initialize_connection(volume := cinder.volume(), nova(2))
    attach_late(volume, nova(3))
    # For all that another process knows, that call is still running.
    cinder.driver.get_volume_stats(refresh=True)
    assert attached(cluster, volume) == [("gateway2", "active"), ("gateway3", "incoming")]
    pass_time(monkeypatch, 120)
    cinder.driver.get_volume_stats(refresh=True)
    assert attached(cluster, volume) == [("gateway2", "active")]


def test_an_evacuation_passes_over_a_failed_migrations_destination(cinder, cluster):
    volume = cinder.volume(b"old")
    with cinder.open(volume, nova(3)):
        cinder.open(volume, nova(1)).close()
    cluster.run("local power-cut gateway3")
    try:
        cinder.driver.terminate_connection(volume, nova(3))
        cinder.driver.initialize_connection(volume, nova(2, evacuates=True))
        assert attached(cluster, volume) == [("gateway2", "active")]
    finally:
        cluster.run("local start")


def test_a_forced_detach_waits_until_the_guest_is_shut_out(cinder, monkeypatch):
    cinder.driver.initialize_connection(volume := cinder.volume(), nova(2))
    ask = api._ask
    monkeypatch.setattr(api, "_ask", lambda *call: {**(ask(*call) or {}), "fencing": True})
    with pytest.raises(api.Unavailable, match="shut its last guest out"):
        cinder.new_driver(holdfast_timeout=5).terminate_connection(volume, None)


def test_a_failed_copy_is_reported_once_so_that_cinder_goes_on_to_detach(cinder, cluster):
    told, ignored, untold = files = [cinder.open(cinder.volume(), {"host": "gateway3"}) for _ in range(3)]
    for file in files:
        file.put(b"new")
    cluster.kill("gateway3")
    try:
        with pytest.raises(nbd.Error):
            told.flush()
        Connector(None).disconnect_volume({}, {"path": told}, force=True)
        Connector(None).disconnect_volume({}, {"path": ignored}, force=True, ignore_errors=True)
        with pytest.raises(nbd.Error):
            Connector(None).disconnect_volume({}, {"path": untold}, force=True)
        assert all(it.closed for it in files)
    finally:
        cluster.run("local start")


def test_an_attach_that_follows_a_slow_detach_is_undone_too(cinder, cluster, monkeypatch):
    cinder.driver.initialize_connection(volume := cinder.volume(), nova(3))
    cluster.kill("gateway3")
    cinder.driver.terminate_connection(volume, nova(3))
    ask = api._ask

    def slow(*call):
        if call[3].endswith("/release"):
            cluster.run("local start")
        if call[3].endswith("/attach"):
            pass_time(monkeypatch, 60)
        return ask(*call)

    monkeypatch.setattr(api, "_ask", slow)
    with pytest.raises(api.Unavailable, match="given up"):
        cinder.driver.initialize_connection(volume, nova(3))
    assert attached(cluster, volume) == []


def test_an_expired_attach_does_not_end_its_repeats(cinder, cluster, monkeypatch):
    volume, ask, repeats = cinder.volume(), api._ask, []
    has_answer, has_failed = threading.Event(), threading.Event()

    def slow(*call):
        is_attach, is_first = call[3].endswith("/attach"), threading.current_thread() is threading.main_thread()
        if is_attach and is_first:
            pass_time(monkeypatch, 60)
            repeats.append(ThreadPoolExecutor().submit(cinder.driver.initialize_connection, volume, nova(2)))
            has_answer.wait(2)
        answer = ask(*call)
        if not is_first and any(it["ready"] for it in answer.get("attachments", [])):
            has_answer.set()
            has_failed.wait(30)
        return answer

    monkeypatch.setattr(api, "_ask", slow)
    with pytest.raises(api.Unavailable, match="given up"):
        cinder.driver.initialize_connection(volume, nova(2))
    has_failed.set()
    export = repeats[0].result()["data"]["export"]
    assert [address_of(it["uri"])["export"] for it in cluster.show(volume)["attachments"]] == [export]
