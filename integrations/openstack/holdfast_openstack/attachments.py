"""Named attachments, which docs/design/attachments.md explains.

Invariant: only attachments that OpenStack made are ever ended, and each by its id.
"""

import contextlib
import logging
from collections.abc import Iterator
from typing import NamedTuple

from .api import Api, Conflict, Json, path

LOG = logging.getLogger(__name__)
PREFIX = "openstack/"
# A gateway that restarts within this time still saves the unflushed writes of a guest that has gone.
RESTART_SECONDS = 5


class User(NamedTuple):
    gateway: str
    holder: str

    @classmethod
    def instance(cls, gateway: str, uuid: str) -> "User":
        """Its name is the same on every host, so attaching it to a second begins a migration."""
        return cls(gateway, f"{PREFIX}instance/{uuid}")

    @classmethod
    def service(cls, gateway: str) -> "User":
        return cls(gateway, f"{PREFIX}service/{gateway}")

    def has(self, attachment: Json) -> bool:
        return self == (attachment["gateway"], attachment["holder"])


def _is_ours(attachment: Json) -> bool:
    return str(attachment["holder"]).startswith(PREFIX)


class Attachments:
    def __init__(self, api: Api) -> None:
        self._api = api

    def attach(self, volume: str, user: User) -> str:
        """Returns an NBD URI that a client can open now."""
        shown = self._api.post(path("volumes", volume, "attach"), **user._asdict())
        for _ in self._api.polls(f"gateway {user.gateway} to serve {volume}"):
            own = next(filter(user.has, shown["attachments"]), None)
            if own is None:
                raise Conflict(f"{volume} was taken from gateway {user.gateway} as it was being attached")
            if own["ready"]:
                break
            shown = self._api.get(path("volumes", volume))
        assert own is not None
        return str(own["uri"])

    def release(self, volume: str, user: User | None) -> None:
        """OpenStack says that this user has gone, or that all have."""
        shown = self._api.find(path("volumes", volume))
        if shown is None:
            return
        # A successor goes first, or it would inherit the volume.
        for attachment in reversed(shown["attachments"]):
            if user.has(attachment) if user else _is_ours(attachment):
                self._end(attachment["id"])
        for attachment in shown["deposed"]:
            if user is None or user.gateway == attachment["gateway"]:
                self._end(attachment["id"])

    def release_leftovers(self, volume: Json) -> Api:
        """For a volume that Cinder takes to be detached. A service that died may have left it attached.

        An instance's attachment is never a leftover, since a guest that is stopped or redialling shows no client either.
        Returns a client whose changes are refused if the volume has been used since it was shown.
        """
        for it in volume["attachments"]:
            if not (User.service(it["gateway"]).has(it) and it["use"] == "idle"):
                raise Conflict(
                    f"{volume['name']} may be in use at gateway {it['gateway']}. "
                    f"If it is not, run `holdfast volume release {it['id']}`"
                )
        for it in reversed(volume["attachments"]):
            self._end(it["id"], may_force=False)
        looking = self._api.as_of_now()
        now = looking.get(path("volumes", volume["name"]))
        if any(now[key] != volume[key] for key in ("id", "generation", "labels")):
            raise Conflict(f"{volume['name']} has been used meanwhile")
        return looking

    @contextlib.contextmanager
    def borrowed(self, volume: str, gateway: str) -> Iterator[str]:
        """Yields its URI. Unless this raises, all that was written there is durable, whether flushed or not."""
        user = User.service(gateway)
        try:
            uri = self.attach(volume, user)
            generation = self._api.get(path("volumes", volume))["generation"]
            yield uri
        finally:
            self.release(volume, user)
        if generation not in self._api.get(path("volumes", volume))["saved_generations"]:
            raise Conflict(f"gateway {gateway} lost {volume} before it had saved every write; try again")

    def _end(self, attachment: str, may_force: bool = True) -> None:
        release = path("attachments", attachment, "release")
        self._api.post(release, force=False)
        heard = 0.0
        for waited in self._api.polls(f"attachment {attachment} to save its last writes"):
            shown = self._api.find(path("attachments", attachment))
            if shown is None:
                return
            if shown["state"] == "deposed":
                # That would bar its guest's next migration.
                self._api.post(release, force=False)
                return
            if shown["ready"]:
                heard = waited
            elif may_force and waited - heard > RESTART_SECONDS:
                LOG.warning("Gateway %(gateway)s is silent, so %(volume)s is taken from it by force", shown)
                self._api.post(release, force=True)
