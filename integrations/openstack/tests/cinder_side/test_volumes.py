"""Each call is made twice, since Cinder may repeat any."""

import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from cinder import exception, objects
from cinder.db import api as db
from cinder.volume import group_types, volume_types
from holdfast_openstack import api
from oslo_utils import timeutils

GIB = 1 << 30
PAGING = (None, 1000, 0, ["reference"], ["asc"])


def twice(call, *arguments):
    first = call(*arguments)
    assert call(*arguments) == first
    return first


def test_a_volume_is_made_grown_and_purged(cinder, cluster):
    volume = cinder.record()
    twice(cinder.driver.create_volume, volume)
    twice(cinder.driver.extend_volume, volume, 3)
    shown = cluster.show(volume)
    assert (shown["size_bytes"], shown["project"], shown["serial"]) == (3 * GIB, "openstack", volume.id[:20])
    twice(cinder.driver.delete_volume, volume)
    assert volume.name not in cluster.run("volume list") + cluster.run("trash list")


def test_a_hypervisors_name_reaches_the_managers(cinder, cluster):
    assert cluster.show(cinder.volume(metadata={"holdfast:hypervisor": "gateway1"}))["size_bytes"] == GIB
    with pytest.raises(Exception, match="cannot name a gateway"):
        cinder.volume(metadata={"holdfast:hypervisor": "no such"})


def test_a_delete_can_go_to_the_trash(cinder, cluster):
    volume = cinder.volume(b"old")
    twice(cinder.new_driver(holdfast_purge=False).delete_volume, volume)
    cluster.run(f"volume undelete {volume.name}")
    assert cinder.read(volume) == b"old"


def test_a_snapshot_is_cloned_reverted_to_and_deleted_under_its_clone(cinder, cluster):
    volume = cinder.volume(b"old")
    snapshot, clone = cinder.snapshot_record(volume), cinder.record(size=2)
    twice(cinder.driver.create_snapshot, snapshot)
    cinder.write(volume, b"new")
    twice(cinder.driver.create_volume_from_snapshot, clone, snapshot)
    for _ in range(2):
        cinder.driver.revert_to_snapshot(cinder.context, volume, snapshot)
        assert cinder.read(volume) == b"old"
        cinder.write(volume, b"new")
    twice(cinder.driver.delete_snapshot, snapshot)
    cinder.driver.delete_volume(volume)
    assert (cinder.read(clone), cluster.show(clone)["size_bytes"]) == (b"old", 2 * GIB)


def test_clones_of_clones_have_no_limit(cinder, cluster):
    volume = cinder.volume(b"old")
    for _ in range(7):
        source, volume = volume, cinder.record()
        twice(cinder.driver.create_cloned_volume, volume, source)
        assert cluster.show(source)["snapshots"] == 0
    assert cinder.read(volume) == b"old"


def test_a_cached_images_clones_share_a_snapshot_until_it_is_written(cinder, cluster):
    image, clones = cinder.volume(b"old", project_id="internal"), [cinder.record() for _ in range(51)]
    with ThreadPoolExecutor(50) as threads:
        list(threads.map(lambda it: cinder.driver.create_cloned_volume(it, image), clones[:50]))
    assert [it["clone_count"] for it in cluster.ask(f"snapshot list {image.name}")] == [50]
    cinder.write(image, b"new")
    cinder.driver.create_cloned_volume(clones[50], image)
    cinder.driver.delete_volume(image)
    assert [cinder.read(it) for it in clones[49:]] == [b"old", b"new"]


def test_limits_follow_the_type_and_the_size(cinder, cluster):
    def limits(volume):
        return {key: value for key, value in cluster.show(volume)["limits"].items() if value}

    volume = cinder.volume(
        volume_type_id=cinder.type(total_iops_sec="500", total_iops_sec_max="900", burst_seconds="7")
    )
    assert limits(volume) == {"iops": 500, "burst_iops": 900, "burst_seconds": 7}
    cinder.driver.create_cloned_volume(clone := cinder.record(), volume)
    assert limits(clone) == {}
    scaled = cinder.type(total_iops_sec_per_gb="100", total_iops_sec_per_gb_min="150", total_iops_sec_max="450")
    assert cinder.driver.retype(cinder.context, volume, {"id": scaled}, {}, {})
    assert limits(volume) == {"iops": 150}
    volume.volume_type_id = scaled
    for size, iops in [(3, 300), (9, 450)]:
        cinder.driver.extend_volume(volume, size)
        assert limits(volume) == {"iops": iops}
    assert limits(cinder.volume(volume_type_id=cinder.type(consumer="front-end", total_iops_sec="500"))) == {}


@pytest.mark.parametrize(("qos", "why"), [({"read_iops_sec": "5"}, "cannot enforce"), ({"total_iops_sec": "5k"}, "5k")])
def test_a_limit_that_cannot_be_enforced_is_refused(cinder, qos, why):
    with pytest.raises(exception.InvalidQoSSpecs, match=why):
        cinder.volume(volume_type_id=cinder.type(**qos))


def test_a_type_names_a_tier(cinder, cluster):
    def of_tier(tier):
        return volume_types.create(cinder.context, str(uuid.uuid4()), {"holdfast:tier": tier})["id"]

    volume = cinder.volume(volume_type_id=of_tier("default"))
    assert cluster.ask(f"volume show {volume.name}")["tier"] == "default"
    with pytest.raises(Exception, match="no tier named"):
        cinder.driver.retype(cinder.context, volume, {"id": of_tier("nvme")}, None, None)
    with pytest.raises(Exception, match="no tier named"):
        cinder.volume(volume_type_id=of_tier("nvme"))


def test_capacity_is_the_clusters(cinder, cluster):
    before = cinder.driver.get_volume_stats(refresh=True)
    cinder.volume(size=70)
    after, project = cinder.driver.get_volume_stats(refresh=True), cluster.ask("project show openstack")
    assert after["provisioned_capacity_gb"] == pytest.approx(before["provisioned_capacity_gb"] + 70)
    assert 1 < after["free_capacity_gb"] <= after["total_capacity_gb"] < 2
    assert after["free_capacity_gb"] == pytest.approx(project["room_bytes"] / GIB, abs=0.05)


def test_a_group_is_snapshotted_and_cloned_at_one_instant_or_not_at_all(cinder, cluster):
    kind = group_types.create(cinder.context, "joint", {"consistent_group_snapshot_enabled": "<is> True"})["id"]
    volumes = [cinder.volume(it) for it in (b"one", b"two", b"off")]
    for volume in volumes[:2]:
        cinder.driver.initialize_connection(volume, {"host": "gateway2"})
    snapshots = [cinder.snapshot_record(it) for it in volumes]

    def new(cls):
        return cls(cinder.context, id=str(uuid.uuid4()), group_type_id=kind)

    _, updates = twice(cinder.driver.create_group_snapshot, cinder.context, new(objects.GroupSnapshot), snapshots)
    first, second = (cluster.ask(f"snapshot list {it.name}")[0]["instant"] for it in volumes[:2])
    assert first == second is not None
    for snapshot, update in zip(snapshots, updates, strict=True):
        snapshot.update(update)
        cinder.driver.delete_snapshot(snapshot)

    clones = [cinder.record(source_volid=it.id) for it in reversed(volumes)]
    twice(cinder.driver.create_group_from_src, cinder.context, new(objects.Group), clones, None, None, None, volumes)
    assert [cinder.read(it) for it in clones] == [b"off", b"two", b"one"]

    cinder.driver.initialize_connection(volumes[2], {"host": "gateway3"})
    # Cinder leaves it `creating` after an error of any other kind.
    with pytest.raises(exception.CinderException, match="gateway"):
        cinder.driver.create_group_snapshot(cinder.context, new(objects.GroupSnapshot), snapshots)
    assert [cluster.show(it)["snapshots"] for it in volumes] == [0, 0, 0]


def test_an_existing_volume_and_its_snapshot_are_taken_over_only_once(cinder, cluster):
    driver, volume, reference = cinder.driver, cinder.record(), {"source-name": "legacy"}

    def refused(call, record, name, why):
        with pytest.raises(exception.ManageExistingInvalidReference, match=why):
            call(record, {"source-name": name})

    def listed(call, name):
        return next(it for it in call([], *PAGING) if it["reference"] == {"source-name": name})

    cluster.run("volume create foreign --size 1G")
    cluster.run("volume create legacy --size 1100M --project openstack")
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write -P 120 0 4k", cluster.run("volume uri legacy")], check=True)
    cluster.run("snapshot create legacy@monday")
    for name, why in [
        ("legacy", "attached"),
        ("foreign", "nothing of that name"),
        ("a/../b?", "nothing"),
        ("", "give"),
    ]:
        refused(driver.manage_existing, volume, name, why)
    cluster.run("volume detach legacy")
    assert listed(driver.get_manageable_volumes, "legacy")["safe_to_manage"]
    volume.size = driver.manage_existing_get_size(volume, reference)
    assert volume.size == 2
    twice(driver.manage_existing, volume, reference)
    assert (cinder.read(volume), cluster.show(volume)["size_bytes"]) == (b"xxx", 2 * GIB)
    refused(driver.manage_existing, cinder.record(), volume.name, "already managed")
    assert listed(driver.get_manageable_volumes, volume.name)["cinder_id"] == volume.id

    assert listed(driver.get_manageable_snapshots, "monday")["source_reference"] == {"source-name": volume.name}
    snapshot = cinder.snapshot_record(volume)
    snapshot.update(twice(driver.manage_existing_snapshot, snapshot, {"source-name": "monday"}))
    snapshot.save()
    refused(driver.manage_existing_snapshot, cinder.snapshot_record(volume), "monday", "already managed")
    driver.create_volume_from_snapshot(clone := cinder.record(size=2), snapshot)
    assert cinder.read(clone) == b"xxx"

    twice(driver.unmanage, volume)
    driver.manage_existing(again := cinder.record(size=2), {"source-name": volume.name})
    assert cinder.read(again) == b"xxx"


def test_a_snapshot_that_a_schedule_or_a_backup_will_delete_is_not_taken_over(cinder, cluster, tmp_path):
    volume = cinder.volume(b"old")
    cluster.run(f"snapshot schedule {volume.name} --every 1m --keep 9")
    cluster.run(f"backup create {volume.name} --to file://{tmp_path}")
    cluster.run(f"snapshot create {volume.name}@backup-nightly-20270109")
    for _ in cinder.new_driver(holdfast_timeout=120)._api.polls("the schedule's first snapshot"):
        names = [it["name"] for it in cluster.ask(f"snapshot list {volume.name}") if it["state"] == "ready"]
        if len(names) >= 3:
            break
    listed = cinder.driver.get_manageable_snapshots([], *PAGING)
    own = [it for it in listed if it["source_reference"] == {"source-name": volume.name}]
    assert [it["reference"]["source-name"] for it in own if it["safe_to_manage"]] == ["backup-nightly-20270109"]
    for name in set(names) - {"backup-nightly-20270109"}:
        with pytest.raises(exception.ManageExistingInvalidReference, match="will delete it"):
            cinder.driver.manage_existing_snapshot(cinder.snapshot_record(volume), {"source-name": name})
    cinder.driver.delete_volume(volume)


def test_a_label_without_its_record_does_not_bar_an_adoption(cinder, cluster):
    deleted, living = cinder.volume(b"old"), cinder.volume()
    cinder.new_driver(holdfast_purge=False).delete_volume(deleted)
    deleted.destroy()
    cluster.run(f"volume undelete {deleted.name}")
    cluster.run(f"volume create restored --size 1G --project openstack --label openstack/volume={living.id}")
    for name, data in [(deleted.name, b"old"), ("restored", bytes(3))]:
        cinder.driver.manage_existing(record := cinder.record(), {"source-name": name})
        assert cinder.read(record) == data
    target = cinder.volume(migration_status=f"target:{living.id}")
    for volume in (target, cinder.volume(_name_id=str(uuid.uuid4()))):
        with pytest.raises(exception.ManageExistingInvalidReference, match="already managed"):
            cinder.driver.manage_existing(cinder.record(), {"source-name": volume.name})


def test_a_refused_adoption_leaves_the_volume_as_it_was(cinder, cluster):
    labels = " ".join(f"--label key{it}=value" for it in range(31))
    cluster.run(f"volume create ledger --size 1100M --project openstack {labels}")
    before, record = cluster.ask("volume show ledger"), cinder.record()
    with pytest.raises(api.Error, match="labels"):
        cinder.driver.manage_existing(record, {"source-name": "ledger"})
    cinder.driver.delete_volume(record)
    after = cluster.ask("volume show ledger")
    assert all(after[key] == before[key] for key in ("id", "size_bytes", "labels", "serial"))


def test_an_adoption_that_failed_under_release_2_is_not_erased(cinder, cluster):
    unlabelled, labelled = cinder.record(), cinder.volume(status="error_managing_deleting")
    cluster.run(f"volume create {unlabelled.name} --size 1G --project openstack")
    with pytest.raises(exception.VolumeIsBusy):
        cinder.driver.delete_volume(unlabelled)
    cinder.driver.delete_volume(labelled)
    assert [cluster.show(it)["labels"] for it in (unlabelled, labelled)] == [{}, {}]


def test_the_trash_gets_every_snapshot_whatever_its_name(cinder, cluster):
    volume = cinder.volume()
    cluster.run(f"snapshot create {volume.name}@upload-to-dr")
    cluster.run(f"volume uri {volume.name}@upload-to-dr")
    cinder.new_driver(holdfast_purge=False).delete_volume(volume)
    cluster.run(f"volume undelete {volume.name}")
    assert cluster.show(volume)["snapshots"] == 1


def test_a_snapshot_that_two_records_took_over_at_once_goes_with_the_last(cinder, cluster):
    volume = cinder.volume()
    cluster.run(f"snapshot create {volume.name}@monday")
    records = [cinder.snapshot_record(volume) for _ in range(2)]
    updates = [cinder.driver.manage_existing_snapshot(it, {"source-name": "monday"}) for it in records]
    for record, update in zip(records, updates, strict=True):
        record.update(update)
        record.save()
    for record, left in zip(records, [1, 0], strict=True):
        cinder.driver.delete_snapshot(record)
        record.destroy()
        assert cluster.show(volume)["snapshots"] == left


def test_a_refused_extension_leaves_the_limits(cinder, cluster):
    volume = cinder.volume(volume_type_id=cinder.type(total_iops_sec_per_gb="1"))
    with pytest.raises(api.Error):
        cinder.driver.extend_volume(volume, 1 << 20)
    assert cluster.show(volume)["limits"]["iops"] == 1


def test_a_migration_keeps_the_serial_and_has_cinder_swap_the_names(cinder, cluster):
    original = cinder.record()
    target = cinder.volume(migration_status=f"target:{original.id}")
    assert cluster.show(target)["serial"] == original.id[:20]
    swapped = cinder.driver.update_migrated_volume(cinder.context, original, target, "in-use")
    assert swapped == {"_name_id": target.id, "provider_location": None}
    assert cluster.show(target)["labels"]["openstack/volume"] == original.id


def test_an_image_replaces_old_data_with_its_zeros_too_and_is_uploaded_while_attached(cinder, cluster, glance):
    image, volume = glance.data, cinder.volume(b"x" * (2 << 20))
    twice(cinder.driver.copy_image_to_volume, cinder.context, volume, glance, "image")
    glance.data = bytes(len(image))
    with cinder.open(volume, {"host": "gateway2"}):
        twice(cinder.driver.copy_volume_to_image, cinder.context, volume, glance, {"id": "new", "disk_format": "raw"})
    assert glance.data == image
    assert cluster.show(volume)["snapshots"] == 0


def test_an_encrypted_volume_opens_with_novas_passphrase(cinder, glance, tmp_path):
    kind = cinder.type()
    luks = {"provider": "luks", "cipher": "aes-xts-plain64", "key_size": 512, "control_location": "front-end"}
    db.volume_type_encryption_create(cinder.context, kind, luks)
    volume = cinder.volume(volume_type_id=kind, encryption_key_id=str(uuid.UUID(int=0)))
    cinder.driver.copy_image_to_encrypted_volume(cinder.context, volume, glance, "image")
    stored = cinder.read(volume, 4 << 20)
    assert b"plain text" not in stored
    (tmp_path / "stored").write_bytes(stored)
    options = f"--object secret,id=k,data={'ab' * 32} --image-opts driver=luks,key-secret=k,file.filename=stored"
    subprocess.run(["qemu-img", "convert", *options.split(), "plain"], check=True, cwd=tmp_path)
    assert (tmp_path / "plain").read_bytes().startswith(glance.data)


def test_a_volume_that_has_outgrown_its_record_is_not_copied(cinder, cluster):
    # Cinder has seen this fail.
    cinder.driver.extend_volume(volume := cinder.volume(b"old"), 2)
    with pytest.raises(api.Conflict, match=f"cinder extend {volume.id} 2"):
        cinder.driver.initialize_connection(volume, {"host": "gateway1"})
    assert cluster.show(volume)["attachments"] == []
    guest = {"holdfast": {"gateway": "gateway1", "instance": "vm"}}
    cinder.driver.initialize_connection(volume, guest)
    cinder.driver.terminate_connection(volume, guest)
    volume.size = 2
    assert cinder.read(volume) == b"old"


def test_a_part_of_an_image_does_not_pass_for_a_clone_of_the_cached_one(cinder):
    image, half = cinder.volume(b"old", project_id="internal"), cinder.volume(b"o")
    twice(cinder.driver.create_cloned_volume, half, image)
    assert cinder.read(half) == b"old"
    # It has been its tenant's, and may be a clone that was flattened.
    used = cinder.volume(b"new", launched_at=timeutils.utcnow())
    cinder.driver.create_cloned_volume(used, image)
    assert cinder.read(used) == b"new"


def test_an_unfinished_import_is_not_taken_over(cinder, cluster):
    cluster.run("volume create mixed --size 1M --project openstack")
    held = cinder.driver._api.post(
        api.path("volumes", "mixed", "attach"), gateway="gateway1", holder="unfinished-import/t"
    )
    cluster.run(f"volume release {held['attachments'][0]['id']} --force")
    with pytest.raises(exception.ManageExistingInvalidReference, match="import"):
        cinder.driver.manage_existing(cinder.record(), {"source-name": "mixed"})
    cluster.run("volume delete mixed --purge")


@pytest.mark.parametrize(
    "command",
    [
        "snapshot create {}@mine",
        "snapshot create {}@image-20270108",
        "snapshot create {}@backup-20270108-9f86d081884c7d65",
        "snapshot schedule {} --every 1d --keep 7",
        "backup schedule {} --every 1d --keep 7",
    ],
)
def test_a_volume_does_not_move_away_from_an_operators_snapshots_or_schedules(cinder, cluster, command, tmp_path):
    volume = cinder.volume(project_id="internal")
    cinder.driver.create_cloned_volume(cinder.record(), volume)
    cluster.run(f"backup create {volume.name} --to file://{tmp_path}")
    assert cluster.show(volume)["snapshots"] == 2
    cinder.driver.before_volume_copy(cinder.context, volume, None)
    cluster.run(command.format(volume.name))
    with pytest.raises(api.Conflict, match="cannot move"):
        cinder.driver.before_volume_copy(cinder.context, volume, None)


def test_one_that_was_moved_while_attached_leaves_them_behind(cinder, cluster):
    plain, source = (cinder.volume(migration_status="deleting") for _ in range(2))
    cluster.run(f"snapshot create {source.name}@mine")
    cluster.run(f"backup schedule {source.name} --every 1d --keep 7")
    for volume in (plain, source):
        twice(cinder.driver.delete_volume, volume)
    shown = cluster.show(source)
    assert (shown["snapshots"], shown["labels"], shown["schedules"]["backups"]) == (1, {}, None)
    assert plain.name not in cluster.run("volume list")
