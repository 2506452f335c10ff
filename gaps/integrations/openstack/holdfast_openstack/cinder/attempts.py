"""Attaches that Cinder saw fail, and that may have taken effect all the same, even much later.

Invariant: an attach is noted in Cinder's record of the volume before it is sent, and the note goes before its address
is given out. So an attachment with a note has never had a guest. An address is given only to a caller that still waits.
"""

import contextlib
import logging
from collections.abc import Callable, Iterator

from cinder import context, coordination, objects
from cinder.db import api as db
from cinder.db import models
from oslo_config import cfg
from oslo_utils import timeutils

from ..api import Api, Error, Json, NotFound, Unavailable, path
from ..attachments import Attachments, User, Word
from ..connection import address_of
from ..snapshots import token

LOG = logging.getLogger(__name__)
# Begins the keys of a record's `admin_metadata` that are such notes. Each holds the time at which its caller gives up.
NOTE = "holdfast:attaching:"
LOCK = "holdfast-attach-"
# In seconds after that time. The first allows for other hosts' clocks, and the last for a long outage.
OVERDUE = range(60, 7 * 86400)


def _key(gateway: str, holder: str | None) -> str:
    return f"{NOTE}{token(gateway, holder or ''):016x}"


def _records(volume: objects.Volume) -> objects.VolumeAttachmentList:
    return objects.VolumeAttachmentList.get_all_by_volume_id(volume.obj_context.elevated(), volume.id)


def _is_overdue(note: str) -> bool:
    return timeutils.utcnow_ts() - int(note) in OVERDUE


class Attempts:
    def __init__(self, api: Api) -> None:
        self._api, self._attachments = api, Attachments(api)

    @contextlib.contextmanager
    def noted(self, volume: objects.Volume, user: User, evacuates: bool) -> Iterator[Json]:
        """Goes around an attach, and yields the volume. Cinder does not end a connection that it failed to make."""
        admin, key = volume.obj_context.elevated(), _key(*user)
        deadline = timeutils.utcnow_ts() + cfg.CONF.rpc_response_timeout
        # Nova deletes its record when it gives up. The driver is not told, since that has no connector yet.
        reserved = (it for it in _records(volume) if not it.connector)
        waiting = {it.id for it in reserved if user == User.instance(user.gateway, it.instance_uuid)}
        # Nova repeats a call that timed out. Both would get one attachment, which the first would then undo.
        with coordination.COORDINATOR.get_lock(LOCK + volume.id), contextlib.ExitStack() as undo:
            self.undo_failed(volume)
            self._attachments.make_way(volume.name, user, evacuates)
            shown = self._api.get(path("volumes", volume.name))
            if not any(map(user.has, shown["attachments"])):
                db.volume_admin_metadata_update(admin, volume.id, {key: str(deadline)}, False)
            undo.callback(self.undo_failed, volume)
            yield shown
            if timeutils.utcnow_ts() >= deadline or waiting and waiting.isdisjoint(it.id for it in _records(volume)):
                raise Unavailable(f"attaching {volume.name} took so long that its caller has given up; try again")
            db.volume_admin_metadata_delete(admin, volume.id, key)
            undo.pop_all()

    def undo_overdue(self) -> None:
        """A migration's attach that lands late bars the guest's hard reboot, which makes no call to Cinder."""
        admin, table = context.get_admin_context(), models.VolumeAdminMetadata
        with db.main_context_manager.reader.using(admin):
            notes = db.model_query(admin, table, read_deleted="no").filter(table.key.startswith(NOTE))
            ids = {it.volume_id for it in notes if _is_overdue(it.value)}
        for volume in objects.VolumeList.get_all(admin, filters={"id": list(ids)}) if ids else []:
            try:
                self.undo_failed(volume, _is_overdue)
            except NotFound:
                LOG.debug("%s is another back end's", volume.name)
            except Error as error:
                LOG.warning("A failed attach of %s has yet to be undone: %s", volume.name, error)

    def undo_failed(self, volume: objects.Volume, counts: Callable[[str], bool] = bool) -> Json:
        """Returns the volume as it is then. The notes stay, since an attach may have yet to take effect."""
        shown = self._api.get(path("volumes", volume.name))
        kept = db.volume_admin_metadata_get(volume.obj_context.elevated(), volume.id)
        notes = {key for key, value in kept.items() if key.startswith(NOTE) and counts(value)}
        failed = [it for it in shown["attachments"] if _key(it["gateway"], it["holder"]) in notes]
        # Release 2's driver, during an upgrade, gives out an address and leaves the note.
        given = {it.connection_info.get("export") for it in _records(volume) if it.connection_info}
        for it in reversed(failed):
            if it["use"] != "in-use" and address_of(it["uri"])["export"] not in given:
                self._attachments.end(it["id"], Word.GUESTLESS)
        return dict(self._api.get(path("volumes", volume.name)) if failed else shown)
