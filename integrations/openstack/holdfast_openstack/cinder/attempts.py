"""Attaches that Cinder saw fail, and that may have taken effect all the same, even much later.

Invariant: an attach is noted in Cinder's record of the volume before it is sent, and the note goes before its address
is given out. So an attachment with a note has never had a guest.
"""

import contextlib
from collections.abc import Iterator

from cinder import objects
from cinder.db import api as db

from ..api import Api, Json, path
from ..attachments import Attachments, User, Word
from ..connection import address_of
from ..snapshots import token

# Begins the keys of a record's `admin_metadata` that are such notes.
NOTE = "holdfast:attaching:"


def _key(gateway: str, holder: str | None) -> str:
    return f"{NOTE}{token(gateway, holder or ''):016x}"


class Attempts:
    def __init__(self, api: Api) -> None:
        self._api, self._attachments = api, Attachments(api)

    @contextlib.contextmanager
    def noted(self, volume: objects.Volume, user: User) -> Iterator[Json]:
        """Goes around an attach, and yields the volume. Cinder does not end a connection that it failed to make."""
        context, key, shown = volume.obj_context.elevated(), _key(*user), self.undo_failed(volume)
        if not any(map(user.has, shown["attachments"])):
            db.volume_admin_metadata_update(context, volume.id, {key: user.gateway}, False)
        with contextlib.ExitStack() as undo:
            undo.callback(self.undo_failed, volume)
            yield shown
            undo.pop_all()
        db.volume_admin_metadata_delete(context, volume.id, key)

    def undo_failed(self, volume: objects.Volume) -> Json:
        """Returns the volume as it is then. The notes stay, since an attach may have yet to take effect."""
        shown = self._api.get(path("volumes", volume.name))
        notes = db.volume_admin_metadata_get(volume.obj_context.elevated(), volume.id)
        failed = [it for it in shown["attachments"] if _key(it["gateway"], it["holder"]) in notes]
        # Release 2's driver, during an upgrade, gives out an address and leaves the note.
        recorded = objects.VolumeAttachmentList.get_all_by_volume_id(volume.obj_context.elevated(), volume.id)
        given = {it.connection_info.get("export") for it in recorded if it.connection_info}
        for it in reversed(failed):
            if it["use"] != "in-use" and address_of(it["uri"])["export"] not in given:
                self._attachments.end(it["id"], Word.GUESTLESS)
        return dict(self._api.get(path("volumes", volume.name)) if failed else shown)
