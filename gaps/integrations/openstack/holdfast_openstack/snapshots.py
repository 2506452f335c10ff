"""Snapshots, in Holdfast's own names. Every operation can be cut off and repeated."""

import contextlib
import hashlib
from collections.abc import Iterator, Sequence

from .api import Api, Conflict, Error, NotFound, path

# Of the snapshots that only serve to copy a volume.
AID = "cinder-copy"


def token(*names: str) -> int:
    """The same for each repeat of a create, even by another process. Cinder's names are never used again."""
    return int.from_bytes(hashlib.sha256("@".join(names).encode()).digest()[:8])


class Snapshots:
    def __init__(self, api: Api) -> None:
        self._api = api

    def take(self, volume: str, name: str, others: Sequence[str] = (), is_aid: bool = False) -> None:
        body = {"name": name, "token": token(volume, name), "with": others}
        # Until release 4 is active, no snapshot can have an owner.
        if is_aid and self._api.get(path("volumes", volume)).get("scheduled_with"):
            body["owners"] = {volume: AID}
        self._api.post(path("volumes", volume, "snapshots"), **body)
        for each in (volume, *others):
            for _ in self._api.polls(f"{each}@{name} to become durable"):
                state = self._api.get(path("volumes", each, "snapshots", name))["state"]
                if state == "failed":
                    raise Conflict(f"{each}@{name} missed its instant, as its gateway restarted or it moved; try again")
                if state == "ready":
                    break

    def take_together(self, volumes: Sequence[str], name: str) -> None:
        """They hold one instant, or none is left. A detached volume holds any instant, as long as it stays so."""
        before = [self._api.get(path("volumes", volume)) for volume in sorted(volumes)]
        attached = [it["name"] for it in before if it["attachments"]]
        try:
            if attached:
                self.take(attached[0], name, attached[1:])
            for volume in (it for it in before if not it["attachments"]):
                self.take(volume["name"], name)
                if self._api.get(path("volumes", volume["name"]))["generation"] != volume["generation"]:
                    raise Conflict(f"{volume['name']} was attached during its group's snapshot; try again")
        except Error:
            for each in volumes:
                self.delete(each, name)
            raise

    def delete(self, volume: str, name: str) -> None:
        with contextlib.suppress(NotFound):
            looking = self._api.as_of_now()
            shown = looking.get(path("volumes", volume, "snapshots", name))
            looking.delete(path("volumes", volume, "snapshots", name, id=shown["id"]))

    @contextlib.contextmanager
    def temporary(self, volume: str, name: str) -> Iterator[None]:
        try:
            self.take(volume, name, is_aid=True)
            yield
        finally:
            self.delete(volume, name)

    @contextlib.contextmanager
    def exported(self, volume: str, name: str, gateway: str) -> Iterator[str]:
        """Yields the URI at which that gateway's host can read it."""
        export = path("volumes", volume, "snapshots", name, "export")
        try:
            self._api.post(export, gateway=gateway)
            for _ in self._api.polls(f"gateway {gateway} to serve {volume}@{name}"):
                exports = self._api.get(path("volumes", volume, "snapshots", name))["exports"]
                if uris := [it["uri"] for it in exports if it["gateway"] == gateway and it["serving"]]:
                    break
            yield uris[0]
        finally:
            self._api.delete(export)
