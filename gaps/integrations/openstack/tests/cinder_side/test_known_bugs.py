"""Each shows a bug of docs/known-issues.md, and fails the suite on the day that it is fixed."""

import pytest
from cinder import objects
from holdfast_openstack import api

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)
NOVA = {"holdfast": {"gateway": "gateway2", "instance": "vm"}}


def test_known_bug_two_records_that_are_deleted_at_once(cinder, cluster):
    cinder.driver.initialize_connection(volume := cinder.volume(), NOVA)
    records = [objects.VolumeAttachment(cinder.context, volume_id=volume.id, attach_status="attached") for _ in "ab"]
    for record in records:
        record.create()
        record.connector = NOVA
        record.save()
    for _ in records:
        cinder.driver.terminate_connection(volume, NOVA)
    for record in records:
        record.destroy()
    cinder.driver.get_volume_stats(refresh=True)
    assert cluster.show(volume)["attachments"] == []


def test_known_bug_a_failed_detach_lands_later(cinder, cluster, monkeypatch):
    cinder.driver.initialize_connection(volume := cinder.volume(), NOVA)
    ask, held = api._ask, []

    def holding(*call):
        if not call[3].endswith("/release"):
            return ask(*call)
        held.append(call)
        raise api.Error("it is late")

    monkeypatch.setattr(api, "_ask", holding)
    with pytest.raises(api.Error, match="it is late"):
        cinder.driver.terminate_connection(volume, NOVA)
    ask(*held[0])
    cinder.driver.get_volume_stats(refresh=True)
    assert [it["state"] for it in cluster.show(volume)["attachments"]] == ["active"]


def test_known_bug_an_attached_volume_moves_without_its_schedules(cinder, cluster):
    source = cinder.volume(migration_status="migrating")
    cluster.run(f"backup schedule {source.name} --every 1d --keep 7")
    target = cinder.volume(migration_status=f"target:{source.id}")
    cinder.driver.update_migrated_volume(cinder.context, source, target, "in-use")
    assert cluster.show(target)["schedules"]["backups"]
