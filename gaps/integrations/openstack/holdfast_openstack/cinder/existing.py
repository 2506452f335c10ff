"""Finds the volumes and snapshots that Cinder may take over."""

import re
from collections.abc import Mapping
from typing import Any

from cinder import exception

from ..api import Api, Json, path
from ..snapshots import AID
from .ownership import owner

GIB = 1 << 30
# What deletes snapshots unasked, and the names that it gives them. Those from before release 4 have no owner.
PASSING = {
    "its schedule": r"auto-\d{8}T\d{6}Z",
    "a later backup": "backup-(stream-[0-9a-f]{16}|[0-9a-f]{8}-([0-9a-f]{8}){1,2})",
    "the driver": "(clone|upload)-[0-9a-f-]{36}",
}


def gibibytes(shown: Json) -> int:
    return int(-(-shown["size_bytes"] // GIB))


def find(api: Api, reference: Mapping[str, str], *collection: str) -> Json:
    name = reference.get("source-name")
    if not name:
        raise exception.ManageExistingInvalidReference(existing_ref=reference, reason="give its name as source-name")
    shown = api.find(path(*collection, name))
    if shown is None:
        reason = "the back end's Holdfast project has nothing of that name"
        raise exception.ManageExistingInvalidReference(existing_ref=reference, reason=reason)
    return shown


def obstacle(volume: Json, cinder_id: str | None) -> str | None:
    if cinder_id:
        return "already managed"
    if volume.get("unfinished"):
        return f"an import or a restore has not finished it; see `holdfast volume show {volume['name']}`"
    if volume["attachments"]:
        return f"it is attached to gateway {volume['gateway']}; run `holdfast volume detach {volume['name']}`"
    return None


def snapshot_obstacle(snapshot: Json, is_managed: bool) -> str | None:
    if is_managed:
        return "already managed"
    by_name = (it for it, names in PASSING.items() if re.fullmatch(names, snapshot["name"], re.IGNORECASE))
    if deleter := next(by_name, snapshot.get("owner")):
        return f"{deleter} will delete it; make a volume of it with `holdfast volume clone`, and manage that"
    return None if snapshot["state"] == "ready" else f"it is {snapshot['state']}"


def operators_snapshots(api: Api, volume: str) -> list[str]:
    """Of a volume of which Cinder has none: all but those whose owners only took them to copy it."""
    owners = {it["name"]: it.get("owner") or "" for it in api.get(path("volumes", volume, "snapshots"))}
    return [name for name, it in owners.items() if it != AID and not it.startswith("backup.")]


def volumes(api: Api) -> list[Json]:
    owned = ((it, owner(it)) for it in api.pages("volumes", "name"))
    return [_entry(it, obstacle(it, cinder_id), cinder_id) for it, cinder_id in owned]


def snapshots(api: Api, managed: Mapping[tuple[str, str], str]) -> list[Json]:
    """`managed` has Cinder's id for each volume's and snapshot's name."""
    entries = []
    for it in api.pages("snapshots", "volume"):
        known = managed.get((it["volume"], it["name"]))
        reason = snapshot_obstacle(it, bool(known))
        entries.append(_entry(it, reason, known) | {"source_reference": {"source-name": it["volume"]}})
    return entries


def _entry(shown: Json, reason: str | None, cinder_id: str | None) -> dict[str, Any]:
    return {
        "reference": {"source-name": shown["name"]},
        "size": gibibytes(shown),
        "safe_to_manage": reason is None,
        "reason_not_safe": reason,
        "cinder_id": cinder_id,
        "extra_info": None,
    }
