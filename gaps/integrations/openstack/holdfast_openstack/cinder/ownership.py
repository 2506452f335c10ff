"""Which volumes are Cinder's to erase.

Invariant: a name proves nothing. A volume is Cinder's if it has the driver's label, and was either made by Cinder or
taken over by a `cinder manage` that Cinder has recorded as finished. Until Cinder has called it available,
it belongs to the one try that made it: no later try uses it, and no earlier try's clean-up erases it.
"""

import contextlib
import json
import logging
import re

from cinder import context, exception, objects

from ..api import Api, Conflict, Json, path

LOG = logging.getLogger(__name__)
# A volume that Cinder manages has its id under this label.
LABEL = "openstack/volume"
TENANT_LABEL = "openstack/project"
# When Cinder scheduled the try that made it.
TRY_LABEL = "openstack/scheduled"
# Begins the keys of a record's `admin_metadata` that say how its volume was before `cinder manage`.
BEFORE = "holdfast:before:"


def identity(volume: objects.Volume) -> Json:
    # A migration's temporary record names the one whose place it will take.
    kind, _, original = (volume.migration_status or "").partition(":")
    id = original if kind == "target" else volume.id
    # Nova gives the id as the serial number, and virtio shows 20 characters of it.
    return {"serial": id[:20], "labels": {LABEL: id, TENANT_LABEL: volume.project_id}}


def owner(shown: Json) -> str | None:
    """The id of the record that stands for this volume. A label outlasts its record, in the trash and in backups."""
    # A migration's temporary record is found by the name, and the record that has taken its place by the label.
    ids = [shown["labels"].get(LABEL), *re.findall("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}", shown["name"])]
    for id in ids if LABEL in shown["labels"] else []:
        with contextlib.suppress(exception.VolumeNotFound):
            if objects.Volume.get_by_id(context.get_admin_context(), id).name == shown["name"]:
                return str(id)
    return None


def begin_adoption(volume: objects.Volume, shown: Json) -> None:
    """Call it before the first change in Holdfast."""
    record = _record(volume)
    if not _before(record):
        record.admin_metadata_update(
            {BEFORE + key: json.dumps(shown[key]) for key in ("name", "serial", "limits")}, False
        )


def is_half_adopted(volume: objects.Volume) -> bool:
    """Only a finished adoption sets `launched_at`, while a reset or a failed delete changes the status."""
    record = _record(volume)
    return record.status == "error_managing_deleting" or bool(_before(record)) and not record.launched_at


def is_launched(volume: objects.Volume) -> bool:
    """Whether Cinder has ever called it available. Until then, no tenant has had it."""
    return bool(_record(volume).launched_at)


def current_try(volume: objects.Volume) -> str:
    """It changes before Cinder orders another try."""
    at = _record(volume).scheduled_at
    return str(int(at.timestamp()) if at else 0)


def is_rescheduled(volume: objects.Volume) -> bool:
    """Whether this copy of the record is a failed try's. Its clean-up runs beside the next try, or even after it."""
    return bool(volume.status in ("creating", "downloading") and not volume.host)


def is_abandoned(volume: objects.Volume, shown: Json) -> bool:
    return shown["labels"].get(TRY_LABEL) not in (None, current_try(volume)) and not is_launched(volume)


def give_back(api: Api, volume: objects.Volume) -> None:
    """Undoes all of an adoption but the growth. The name goes last, so that a repeat finds the volume."""
    shown, before = api.find(path("volumes", volume.name)), _before(_record(volume))
    if shown is None:
        return
    unlabel(api, volume)
    if before:
        api.post(path("volumes", volume.name, "limits"), **before["limits"])
        try:
            api.post(path("volumes", volume.name, "settings"), serial=before["serial"])
            api.post(path("volumes", volume.name, "rename"), id=shown["id"], to=before["name"])
        except Conflict as error:
            LOG.warning("%s is whole, but is now called %s: %s", before["name"], volume.name, error)


def unlabel(api: Api, volume: objects.Volume) -> None:
    api.post(path("volumes", volume.name, "settings"), labels=dict.fromkeys([LABEL, TENANT_LABEL, TRY_LABEL]))


def _record(volume: objects.Volume) -> objects.Volume:
    return objects.Volume.get_by_id(volume.obj_context.elevated(), volume.id)


def _before(record: objects.Volume) -> Json:
    kept = record.admin_metadata.items()
    return {key.removeprefix(BEFORE): json.loads(value) for key, value in kept if key.startswith(BEFORE)}
