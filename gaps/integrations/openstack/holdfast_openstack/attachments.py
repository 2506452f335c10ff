"""Named attachments, which docs/design/attachments.md explains.

Invariant: only attachments that OpenStack made are ever ended, and each by its id. Silence never licenses force,
nor shows that a guest has gone: only a `Word` does.
"""

import contextlib
import enum
import logging
from collections.abc import Iterator
from typing import NamedTuple

from .api import Api, Conflict, Json, path

LOG = logging.getLogger(__name__)
PREFIX = "openstack/"
# How long a silent gateway is waited for. A restart takes less.
RESTART_SECONDS = 5


class Word(enum.Enum):
    """What is known of an attachment that is to end. It matters only if the gateway stays silent."""

    # It stays `releasing`, and keeps the volume, until its gateway has saved its last writes.
    DETACHED = enum.auto()
    # An operator gives those writes up. Its guest may still run, so it stays listed as deposed.
    FORCED = enum.auto()
    # An operator has declared its host dead, or nobody was ever given its address.
    GUESTLESS = enum.auto()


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


def _unsaved(attachment: Json) -> str:
    return (
        "{volume} waits for gateway {gateway} to save its last writes. Start that gateway, "
        "or give up those that were not flushed with `holdfast volume release {id} --force`"
    ).format_map(attachment)


class Attachments:
    def __init__(self, api: Api) -> None:
        self._api = api

    def make_way(self, volume: str, user: User, evacuates: bool = False) -> None:
        """Comes before an attach. `evacuates` says that the user's last host is dead."""
        # A failed migration's successor goes first, or it would inherit the volume.
        for it in reversed(self._api.get(path("volumes", volume))["attachments"]):
            is_releasing = _is_ours(it) and it["state"] == "releasing"
            if evacuates and it["holder"] == user.holder and (is_releasing or not user.has(it)):
                self.end(it["id"], Word.GUESTLESS)
            elif is_releasing and not self.end(it["id"], Word.DETACHED):
                raise Conflict(_unsaved(it))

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
        """OpenStack says that this user has gone. Only an operator's forced detach names none."""
        shown = self._api.find(path("volumes", volume))
        if shown is None:
            return
        # A successor goes first, or it would inherit the volume.
        for attachment in reversed(shown["attachments"]):
            if user.has(attachment) if user else _is_ours(attachment):
                self.end(attachment["id"], Word.DETACHED if user else Word.FORCED)
        for _ in [] if user else self._api.polls(f"the groups of {volume} to shut its last guest out"):
            # Release 2's managers do not say.
            if not self._api.get(path("volumes", volume)).get("fencing"):
                break

    def release_leftovers(self, volume: Json) -> Api:
        """For a volume that Cinder takes to be detached. A service that died may have left it attached.

        An instance's attachment is never a leftover, since a guest that is stopped or redialling shows no client either.
        Returns a client whose changes are refused if the volume has been used since it was shown.
        """
        for it in volume["attachments"]:
            if it["state"] == "releasing" and not it["ready"]:
                raise Conflict(_unsaved(it))
            if not (User.service(it["gateway"]).has(it) and it["use"] == "idle"):
                raise Conflict(
                    f"{volume['name']} may be in use at gateway {it['gateway']}. "
                    f"If it is not, run `holdfast volume release {it['id']}`"
                )
        for it in reversed(volume["attachments"]):
            self.end(it["id"], Word.DETACHED)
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
            self.make_way(volume, user)
            uri = self.attach(volume, user)
            generation = self._api.get(path("volumes", volume))["generation"]
            yield uri
        finally:
            self.release(volume, user)
        if generation not in self._api.get(path("volumes", volume))["saved_generations"]:
            raise Conflict(f"gateway {gateway} has not saved every write to {volume}; try again")

    def end(self, attachment: str, word: Word) -> bool:
        """Returns whether it has ended. If not, it will when its gateway is back."""
        release = path("attachments", attachment, "release")
        self._api.post(release, force=False)
        heard = 0.0
        for waited in self._api.polls(f"attachment {attachment} to save its last writes"):
            shown = self._api.find(path("attachments", attachment))
            if shown is None:
                break
            if shown["state"] == "deposed" and word is Word.GUESTLESS:
                # That would bar the volume's next migration.
                self._api.post(release, force=False)
                break
            if shown["ready"]:
                heard = waited
            elif waited - heard > RESTART_SECONDS:
                if shown["state"] == "deposed":
                    break
                if word is Word.DETACHED:
                    LOG.warning("%s", _unsaved(shown))
                    return False
                LOG.warning("Gateway %(gateway)s is silent, so %(volume)s is taken from it by force", shown)
                if word is Word.GUESTLESS:
                    self._api.post(release, force=True)
                else:
                    self._depose(attachment)
        return True

    def _depose(self, attachment: str) -> None:
        """A forced release would also strike it from the deposed."""
        looking = self._api.as_of_now()
        shown = looking.find(path("attachments", attachment))
        if shown and shown["state"] == "releasing":
            looking.post(path("volumes", shown["volume"], "detach"), force=True)
