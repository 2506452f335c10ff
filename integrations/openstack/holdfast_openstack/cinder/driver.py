"""The Cinder driver.

Invariant: it keeps no state of its own, so any call may be cut off and repeated, by this process or by another.
Deleting the record of a call that failed removes all that the call made, and nothing else.
"""

from __future__ import annotations

import contextlib
import secrets
import socket
import time
from collections.abc import Mapping, Sequence
from importlib import metadata
from typing import Any

from cinder import coordination, exception, objects
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg
from oslo_log import log

from .. import api
from ..api import Json, path
from ..attachments import Attachments, User
from ..connection import PROTOCOL, Guest, address_of
from ..snapshots import Snapshots
from ..trust import Trust
from . import connector as brick
from . import existing, images, ownership
from .attempts import LOCK, Attempts
from .existing import GIB
from .limits import limits_of
from .ownership import LABEL, TENANT_LABEL, TRY_LABEL, identity

LOG = log.getLogger(__name__)
OPTIONS = [
    cfg.ListOpt("holdfast_managers", default=[], help="Each manager's `http` address, as in the cluster file."),
    cfg.StrOpt("holdfast_credential", default="/etc/cinder/holdfast.pem", help="The credential of a Holdfast project."),
    cfg.StrOpt(
        "holdfast_gateway",
        default=socket.gethostname(),
        sample_default="<host name>",
        help="The name of this host's gateway, through which images are copied.",
    ),
    cfg.BoolOpt("holdfast_purge", default=True, help="If false, deletes and reverts go to the project's trash."),
    cfg.IntOpt("holdfast_timeout", default=45, min=1, help="Seconds to wait for each step."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)
brick.register()

# Holdfast refuses a clone that would have more.
MOST_ANCESTORS = 5

Updates = tuple[Json | None, list[Json] | None]


def snapshot_name(snapshot: objects.Snapshot) -> str:
    """One that was taken over, or taken with its group, has a name that Cinder did not choose."""
    return str(snapshot.provider_location or snapshot.name)


def other_records(snapshot: objects.Snapshot, name: str) -> list[objects.Snapshot]:
    """Of its volume's snapshot of that name. Two that take one over at the same moment both get it."""
    siblings = objects.SnapshotList.get_all_for_volume(snapshot.obj_context.elevated(), snapshot.volume_id)
    return [it for it in siblings if it.id != snapshot.id and snapshot_name(it) == name]


class Driver(driver.VolumeDriver):
    VERSION = metadata.version("holdfast-openstack")
    SUPPORTS_ACTIVE_ACTIVE = True

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        options = self.configuration
        options.append_config_values(OPTIONS)
        trust = Trust(options.holdfast_credential, f"{cfg.CONF.state_path}/holdfast-revoked")
        self._api = api.Api(options.holdfast_managers, trust, options.holdfast_timeout)
        self._attempts = Attempts(self._api)
        self._attachments, self._snapshots = Attachments(self._api), Snapshots(self._api)
        self._gateway: str = options.holdfast_gateway

    @staticmethod
    def get_driver_options() -> list[cfg.Opt]:
        return OPTIONS

    def check_for_setup_error(self) -> None:
        managers = self.configuration.holdfast_managers
        if not managers or not all("/" not in it and it.rpartition(":")[2].isdecimal() for it in managers):
            raise exception.InvalidInput(reason="holdfast_managers must be like 10.0.0.1:7380,10.0.0.2:7380")
        try:
            self._api.get(path("gateways"))
        except api.Forbidden:
            self._project()
        else:
            raise exception.InvalidInput(
                reason="holdfast_credential can see the whole cluster; use one from `holdfast credential issue project`"
            )

    def _project(self) -> Json:
        (project,) = self._api.get(path("projects"))
        return dict(project)

    def _update_volume_stats(self) -> None:
        self._api.learn_revocations()
        self._attempts.undo_overdue()
        project = self._project()
        room, provisioned = project["room_bytes"], project["charged"]["size_bytes"]
        # A manager that has just started does not know. Too little makes the scheduler careful for a minute.
        used = project["used_bytes"] or 0
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or PROTOCOL,
            "vendor_name": "Holdfast",
            "driver_version": self.VERSION,
            "storage_protocol": PROTOCOL,
            "total_capacity_gb": round((used + room) / GIB, 2),
            "free_capacity_gb": round(room / GIB, 2),
            "provisioned_capacity_gb": round(provisioned / GIB, 2),
            "total_volumes": project["charged"]["volumes"],
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "filter_function": self.get_filter_function(),
            "goodness_function": self.get_goodness_function(),
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "QoS_support": True,
            "consistent_group_snapshot_enabled": True,
            "online_extend_support": True,
            "multiattach": False,
            "shared_targets": False,
        }

    # Volumes

    def create_volume(self, volume: objects.Volume) -> None:
        luks = images.Luks.of(volume.obj_context, volume) if volume.encryption_key_id else None
        limits = self._limits(volume.volume_type_id, volume.size)
        if self._make(volume, path("volumes"), size_bytes=volume.size * GIB, limits=limits) and luks:
            with self._attachments.borrowed(volume.name, self._gateway) as uri:
                luks.format(uri)

    def _make(self, volume: objects.Volume, target: str, **body: Any) -> bool:
        """What an earlier try left may be anything, such as half an image. Returns False if a tenant has it by now."""
        body |= {"name": volume.name, "token": secrets.randbits(64), **identity(volume)}
        body["labels"][TRY_LABEL] = ownership.current_try(volume)
        if tier := self._tier(volume.volume_type_id):
            body["tier"] = tier
        # Cinder is not told which host will attach it, unless its creator says so.
        if hypervisor := volume.metadata.get("holdfast:hypervisor"):
            body["hypervisor"] = hypervisor
        try:
            self._api.post(target, **body)
        except api.Conflict:
            earlier = self._api.find(path("volumes", volume.name))
            if earlier is None:
                raise
            if ownership.is_launched(volume):
                return False
            self._erase(earlier, purge=True)
            self._api.post(target, **body)
        return True

    def delete_volume(self, volume: objects.Volume) -> None:
        if ownership.is_half_adopted(volume):
            return ownership.give_back(self._api, volume)
        self._drop_source_snapshots(volume)
        try:
            if ownership.is_rescheduled(volume):
                if ownership.is_abandoned(volume, shown := self._api.get(path("volumes", volume.name))):
                    self._erase(shown, purge=True)
            elif volume.migration_status == "deleting" and existing.operators_snapshots(self._api, volume.name):
                self._leave_behind(volume)
            else:
                self._erase(self._attempts.undo_failed(volume), self.configuration.holdfast_purge)
        except api.NotFound:
            LOG.info("%s has been deleted already", volume.name)
        except (api.Conflict, api.Outdated) as error:
            LOG.error("Holdfast keeps %s: %s", volume.name, error)
            raise exception.VolumeIsBusy(volume_name=volume.name) from error

    @classmethod
    def clean_volume_file_locks(cls, volume_id: str) -> None:
        coordination.synchronized_remove(LOCK + volume_id)

    def _erase(self, shown: Json, purge: bool) -> None:
        if LABEL not in shown["labels"]:
            raise api.Conflict(f"it lacks the label {LABEL}, so it may not be Cinder's; use `cinder unmanage`")
        looking = self._attachments.release_leftovers(shown)
        looking.delete(path("volumes", shown["name"], id=shown["id"], with_snapshots=True, purge=purge))

    def _drop_source_snapshots(self, clone: objects.Volume) -> None:
        """Those that were taken only to make it."""
        if clone.source_volid:
            with contextlib.suppress(exception.VolumeNotFound):
                source = objects.Volume.get_by_id(clone.obj_context.elevated(), clone.source_volid)
                self._snapshots.delete(source.name, f"clone-{clone.id}")
                if clone.group_id:
                    self._snapshots.delete(source.name, f"group-{clone.group_id}")

    def extend_volume(self, volume: objects.Volume, new_size: int) -> None:
        if self._fit(volume.name, volume.volume_type_id, new_size)["attachments"]:
            self._api.post(path("volumes", volume.name, "reconnect"))

    def retype(self, context: Any, volume: objects.Volume, new_type: Any, diff: Any, host: Any) -> bool:
        """Holdfast moves it to another tier, with its snapshots, while its guest goes on."""
        tier = self._tier(new_type["id"])
        if tier and tier != self._api.get(path("volumes", volume.name))["tier"]:
            job = self._api.post(path("volumes", volume.name, "jobs"), kind="move", tier=tier)
            while job["state"] == "running":
                time.sleep(0.5)
                job = self._api.get(path("jobs", job["id"]))
            if self._api.get(path("volumes", volume.name))["tier"] != tier:
                why = job.get("cancelled_because", "the move was cancelled")
                raise api.Conflict(f"{volume.name} has not reached the tier {tier}, because {why}")
        self._fit(volume.name, new_type["id"], volume.size)
        return True

    def accept_transfer(self, context: Any, volume: objects.Volume, new_user: str, new_project: str) -> None:
        self._api.post(path("volumes", volume.name, "settings"), labels={TENANT_LABEL: new_project})

    def before_volume_copy(self, context: Any, src_vol: objects.Volume, dest_vol: Any, remote: Any = None) -> None:
        """Cinder moves no volume that has snapshots, but knows only its own."""
        name = src_vol.name
        schedules = self._api.get(path("volumes", name))["schedules"]
        if schedules["snapshots"] or schedules["backups"] or existing.operators_snapshots(self._api, name):
            raise api.Conflict(
                f"{name} has snapshots or schedules in Holdfast, which cannot move with it. "
                f"See `holdfast snapshot list {name}` and `holdfast volume show {name}`, and remove them first"
            )

    def _leave_behind(self, source: objects.Volume) -> None:
        """Cinder does not ask the driver before it moves an attached volume, and nobody asked to lose its snapshots."""
        # They would push the snapshots out with copies of a disk that nobody writes.
        self._api.post(path("volumes", source.name, "settings"), snapshot_schedule=None, backup_schedule=None)
        self.unmanage(source)
        LOG.warning("%s has moved, but stays in Holdfast for its snapshots until you delete it there", source.name)

    def update_migrated_volume(
        self, ctxt: Any, volume: objects.Volume, new_volume: objects.Volume, original_volume_status: str
    ) -> Json:
        """It keeps the name that it was made with. The record that is deleted next gets only the keys given here."""
        return {"_name_id": new_volume.name_id, "provider_location": new_volume.provider_location}

    def _tier(self, type_id: str | None) -> str | None:
        return volume_types.get_volume_type_extra_specs(type_id).get("holdfast:tier") if type_id else None

    def _limits(self, type_id: str | None, gib: int) -> Json:
        return limits_of(volume_types.get_volume_type_qos_specs(type_id)["qos_specs"] if type_id else None, gib)

    def _fit(self, name: str, type_id: str | None, gib: int) -> Json:
        """Gives it this size, and the limits that its type has at that size."""
        limits = self._limits(type_id, gib)
        if self._api.get(path("volumes", name))["size_bytes"] < gib * GIB:
            self._api.post(path("volumes", name, "resize"), size_bytes=gib * GIB)
        return dict(self._api.post(path("volumes", name, "limits"), **limits))

    # Snapshots and clones

    def create_snapshot(self, snapshot: objects.Snapshot) -> None:
        self._snapshots.take(snapshot.volume_name, snapshot.name)

    def delete_snapshot(self, snapshot: objects.Snapshot) -> None:
        name = snapshot_name(snapshot)
        if all(it.status == "deleting" for it in other_records(snapshot, name)):
            self._snapshots.delete(snapshot.volume_name, name)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A rollback happens whole or not at all."""
        return False

    def revert_to_snapshot(self, context: Any, volume: objects.Volume, snapshot: objects.Snapshot) -> None:
        looking = self._attachments.release_leftovers(self._attempts.undo_failed(volume))
        rollback = path("volumes", volume.name, "snapshots", snapshot_name(snapshot), "rollback")
        looking.post(rollback, purge=self.configuration.holdfast_purge, token=secrets.randbits(64))

    def create_volume_from_snapshot(self, volume: objects.Volume, snapshot: objects.Snapshot) -> None:
        self._clone(volume, snapshot.volume_name, snapshot_name(snapshot))
        self._finish_clone(volume)

    def create_cloned_volume(self, volume: objects.Volume, src_vref: objects.Volume) -> None:
        source = self._api.get(path("volumes", src_vref.name))
        if src_vref.project_id == cfg.CONF.cinder_internal_tenant_project_id and not source["attachments"]:
            # A cached image. All its clones share one snapshot, until something attaches it.
            name = f"image-{source['generation']}"
            self._snapshots.take(src_vref.name, name, is_aid=True)
            self._clone(volume, src_vref.name, name)
        else:
            with self._snapshots.temporary(src_vref.name, name := f"clone-{volume.id}"):
                self._clone(volume, src_vref.name, name)
        self._finish_clone(volume)

    def _clone(self, volume: objects.Volume, source: str, snapshot: str) -> None:
        self._make(volume, path("volumes", source, "snapshots", snapshot, "clone"))

    def _finish_clone(self, volume: objects.Volume) -> None:
        """One that could not be cloned in its turn is flattened now, while no tenant can ask for it."""
        if len(self._fit(volume.name, volume.volume_type_id, volume.size)["parents"]) >= MOST_ANCESTORS:
            with self._attachments.borrowed(volume.name, self._gateway):
                shown = self._api.post(path("volumes", volume.name, "flatten"))
                while shown["parents"] and shown["flattening"]:
                    time.sleep(0.5)
                    shown = self._api.get(path("volumes", volume.name))

    # Attachments

    def initialize_connection(self, volume: objects.Volume, connector: Json) -> Json:
        user, serial = self._user(connector), identity(volume)["serial"]
        evacuates = (connector.get(PROTOCOL) or {}).get("evacuates", False)
        with self._attempts.noted(volume, user, evacuates) as shown:
            if PROTOCOL not in connector and (size := existing.gibibytes(shown)) > volume.size:
                # A migration would copy only that much, and delete the rest.
                raise api.Conflict(
                    f"{volume.name} has grown beyond the {volume.size} GiB that Cinder knows of, so Cinder cannot "
                    f"copy it. Run `cinder extend {volume.id} {size}`"
                )
            if shown["serial"] != serial and not shown["attachments"]:
                # It has come from another back end, under another id.
                self._api.post(path("volumes", volume.name, "settings"), serial=serial)
            uri = self._attachments.attach(volume.name, user)
        return {"driver_volume_type": PROTOCOL, "data": {**address_of(uri), "volume_id": volume.id, "discard": True}}

    def terminate_connection(self, volume: objects.Volume, connector: Json | None, **kwargs: Any) -> None:
        """Cinder does not say which record it is deleting. So of several for one user, only the last ends anything."""
        user = self._user(connector) if connector else None
        records = objects.VolumeAttachmentList.get_all_by_volume_id(volume.obj_context.elevated(), volume.id)
        if sum(self._user(it.connector) == user for it in records if it.connector) < 2:
            self._attachments.release(volume.name, user)

    def _user(self, connector: Json) -> User:
        guest: Guest | None = connector.get(PROTOCOL)
        if guest:
            return User.instance(guest["gateway"], guest["instance"])
        host = connector.get("host")
        return User.service(self._gateway if host in (None, socket.gethostname()) else str(host))

    def create_export(self, context: Any, volume: objects.Volume, connector: Json) -> None:
        """An attachment is all that a host needs."""

    def ensure_export(self, context: Any, volume: objects.Volume) -> None:
        """Attachments are in the map, and outlast any restart."""

    def remove_export(self, context: Any, volume: objects.Volume) -> None:
        """Cinder calls this for a migration's source too, so it must leave the volume alone."""

    # Images

    def copy_image_to_volume(
        self, context: Any, volume: objects.Volume, image_service: Any, image_id: str, disable_sparse: bool = False
    ) -> None:
        self._download(context, volume, image_service, image_id, None)

    def copy_image_to_encrypted_volume(
        self, context: Any, volume: objects.Volume, image_service: Any, image_id: str, disable_sparse: bool = False
    ) -> None:
        self._download(context, volume, image_service, image_id, images.Luks.of(context, volume))

    def _download(
        self, context: Any, volume: objects.Volume, glance: Any, image: str, luks: images.Luks | None
    ) -> None:
        with image_utils.temporary_file() as file:
            block = self.configuration.volume_dd_blocksize
            image_utils.fetch_to_raw(context, glance, image, file, block, size=volume.size, run_as_root=False)
            with self._attachments.borrowed(volume.name, self._gateway) as uri:
                images.write(file, uri, luks)

    def copy_volume_to_image(self, context: Any, volume: objects.Volume, image_service: Any, image_meta: Json) -> None:
        name = f"upload-{image_meta['id']}"
        with image_utils.temporary_file() as file:
            with (
                self._snapshots.temporary(volume.name, name),
                self._snapshots.exported(volume.name, name, self._gateway) as uri,
            ):
                images.read(uri, file)
            volume_utils.upload_volume(context, image_service, image_meta, file, volume, run_as_root=False)

    # Groups. Cinder keeps their members, and does whatever raises NotImplementedError one volume at a time.

    def create_group(self, context: Any, group: Any) -> None:
        """Holdfast has no record of a group."""

    def update_group(self, context: Any, group: Any, **members: Any) -> tuple[None, None, None]:
        return None, None, None

    def delete_group(self, context: Any, group: Any, volumes: Sequence[objects.Volume]) -> Updates:
        for volume in volumes:
            self.delete_volume(volume)
        return None, None

    def delete_group_snapshot(self, context: Any, group_snapshot: Any, snapshots: Sequence[Any]) -> Updates:
        for snapshot in snapshots:
            self.delete_snapshot(snapshot)
            # Cinder learns this name only if taking it succeeded.
            self._snapshots.delete(snapshot.volume_name, f"group-{group_snapshot.id}")
        return None, None

    def create_group_snapshot(self, context: Any, group_snapshot: Any, snapshots: Sequence[Any]) -> Updates:
        if not volume_utils.is_group_a_cg_snapshot_type(group_snapshot):
            raise NotImplementedError
        name = f"group-{group_snapshot.id}"
        self._snapshots.take_together([it.volume_name for it in snapshots], name)
        return None, [{"id": it.id, "status": "available", "provider_location": name} for it in snapshots]

    def create_group_from_src(
        self,
        context: Any,
        group: Any,
        volumes: Sequence[objects.Volume],
        group_snapshot: Any = None,
        snapshots: Any = None,
        source_group: Any = None,
        source_vols: Sequence[objects.Volume] | None = None,
    ) -> Updates:
        if group_snapshot:
            by_id = {it.id: it for it in snapshots}
            for volume in volumes:
                self.create_volume_from_snapshot(volume, by_id[volume.snapshot_id])
            return None, None
        if not source_vols or not volume_utils.is_group_a_cg_snapshot_type(group):
            raise NotImplementedError
        name, sources = f"group-{group.id}", {it.id: it.name for it in source_vols}
        self._snapshots.take_together(list(sources.values()), name)
        try:
            for volume in volumes:
                self._clone(volume, sources[volume.source_volid], name)
        finally:
            for source in sources.values():
                self._snapshots.delete(source, name)
        for volume in volumes:
            self._finish_clone(volume)
        return None, None

    # Taking over what exists, and giving it up

    def manage_existing_get_size(self, volume: objects.Volume, existing_ref: Mapping[str, str]) -> int:
        return existing.gibibytes(self._existing_volume(volume, existing_ref))

    def manage_existing(self, volume: objects.Volume, existing_ref: Mapping[str, str]) -> None:
        shown = self._existing_volume(volume, existing_ref)
        ownership.begin_adoption(volume, shown)
        with contextlib.ExitStack() as undo:
            undo.callback(ownership.give_back, self._api, volume)
            # Of two records that want it, only one can rename it. Growth cannot be undone, so it comes last.
            self._api.post(path("volumes", shown["name"], "rename"), id=shown["id"], to=volume.name)
            self._api.post(path("volumes", volume.name, "settings"), **identity(volume))
            self._fit(volume.name, volume.volume_type_id, existing.gibibytes(shown))
            undo.pop_all()

    def _existing_volume(self, volume: objects.Volume, reference: Mapping[str, str]) -> Json:
        if renamed := self._api.find(path("volumes", volume.name)):
            return renamed
        shown = existing.find(self._api, reference, "volumes")
        if reason := existing.obstacle(shown, ownership.owner(shown)):
            raise exception.ManageExistingInvalidReference(existing_ref=reference, reason=reason)
        return shown

    def unmanage(self, volume: objects.Volume) -> None:
        with contextlib.suppress(api.NotFound):
            self._attempts.undo_failed(volume)
            ownership.unlabel(self._api, volume)

    def get_manageable_volumes(self, cinder_volumes: Any, *paging: Any) -> list[Json]:
        return list(volume_utils.paginate_entries_list(existing.volumes(self._api), *paging))

    def manage_existing_snapshot_get_size(self, snapshot: objects.Snapshot, existing_ref: Mapping[str, str]) -> int:
        return existing.gibibytes(self._existing_snapshot(snapshot, existing_ref))

    def manage_existing_snapshot(self, snapshot: objects.Snapshot, existing_ref: Mapping[str, str]) -> Json:
        return {"provider_location": self._existing_snapshot(snapshot, existing_ref)["name"]}

    def _existing_snapshot(self, snapshot: objects.Snapshot, reference: Mapping[str, str]) -> Json:
        shown = existing.find(self._api, reference, "volumes", snapshot.volume_name, "snapshots")
        if reason := existing.snapshot_obstacle(shown, bool(other_records(snapshot, shown["name"]))):
            raise exception.ManageExistingInvalidReference(existing_ref=reference, reason=reason)
        return shown

    def unmanage_snapshot(self, snapshot: objects.Snapshot) -> None:
        """Nothing in Holdfast marks it as Cinder's."""

    def get_manageable_snapshots(self, cinder_snapshots: Any, *paging: Any) -> list[Json]:
        managed = {(it.volume_name, snapshot_name(it)): it.id for it in cinder_snapshots}
        return list(volume_utils.paginate_entries_list(existing.snapshots(self._api, managed), *paging))
