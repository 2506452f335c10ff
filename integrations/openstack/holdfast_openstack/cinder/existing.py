"""Finds the volumes and snapshots that Cinder may take over."""

from collections.abc import Mapping
from typing import Any

from cinder import exception

from ..api import Api, Json, path
from .ownership import LABEL

GIB = 1 << 30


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


def obstacle(volume: Json) -> str | None:
    if LABEL in volume["labels"]:
        return "already managed"
    if volume["attachments"]:
        return f"it is attached to gateway {volume['gateway']}; run `holdfast volume detach {volume['name']}`"
    return None


def volumes(api: Api) -> list[Json]:
    return [_entry(it, obstacle(it), it["labels"].get(LABEL)) for it in api.pages("volumes", "name")]


def snapshots(api: Api, managed: Mapping[tuple[str, str], str]) -> list[Json]:
    """`managed` has Cinder's id for each volume's and snapshot's name."""
    entries = []
    for it in api.pages("snapshots", "volume"):
        known = managed.get((it["volume"], it["name"]))
        reason = "already managed" if known else None if it["state"] == "ready" else f"it is {it['state']}"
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
