"""The managers' HTTP API, which docs/openapi.json describes.

Invariant: a request is repeated at one manager after another until one answers it, so callers send only what is safe
to repeat. Every change names a revision, so a try that arrives after its call has returned undoes nothing.
That is never renewed once a try may have taken effect.
"""

import contextlib
import copy
import http.client
import itertools
import json
import logging
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode

from cinder.exception import CinderException

from .trust import Trust

LOG = logging.getLogger(__name__)
TRY_SECONDS = 10

Json = dict[str, Any]


class Error(CinderException):
    """Its text names the remedy. Parts of Cinder record a failure only if it is of Cinder's own kind."""


class NotFound(Error):
    pass


class Forbidden(Error):
    pass


class Conflict(Error):
    pass


class Outdated(Error):
    pass


class Unavailable(Error):
    """The change may or may not have happened."""


KINDS = {
    "not-found": NotFound,
    "forbidden": Forbidden,
    "conflict": Conflict,
    "outdated": Outdated,
    "unavailable": Unavailable,
}


class Tls(NamedTuple):
    context: ssl.SSLContext
    trust: Trust


def path(*parts: str, **query: str | int) -> str:
    text = {key: str(value).lower() if isinstance(value, bool) else value for key, value in query.items()}
    return "/v1/" + "/".join(quote(part, safe="") for part in parts) + (f"?{urlencode(text)}" if text else "")


class Api:
    def __init__(self, managers: Sequence[str], trust: Trust, timeout: float) -> None:
        self._managers, self._trust, self._timeout = list(managers), trust, timeout
        self._turns = itertools.cycle(managers)
        self._seen: int | None = None

    def as_of_now(self) -> "Api":
        """For a caller that looks before it destroys. Its changes raise `Outdated` if what it saw has changed."""
        looking = copy.copy(self)
        looking._seen = self.get(path("revision"))["revision"]
        return looking

    def learn_revocations(self) -> None:
        """Each call asks another manager first, so a revoked one cannot keep the news to itself."""
        self._managers[:] = sorted(self._managers, key=next(self._turns).__ne__)
        # Release 2's managers do not tell a project.
        with contextlib.suppress(Forbidden):
            self._trust.revoke(self.get(path("revocations")))

    def get(self, target: str) -> Any:
        return self._call("GET", target, None)

    def find(self, target: str) -> Json | None:
        try:
            return dict(self.get(target))
        except NotFound:
            return None

    def post(self, target: str, **body: Any) -> Any:
        return self._call("POST", target, body)

    def delete(self, target: str) -> Any:
        return self._call("DELETE", target, None)

    def pages(self, collection: str, key: str) -> Iterator[Json]:
        """All of a listing that is ordered by `key`."""
        page = self.get(path(collection))
        while page:
            yield from page
            page = self.get(path(collection, after=page[-1][key]))

    def polls(self, what: str) -> Iterator[float]:
        """Yields the seconds that have passed, with growing pauses, and raises when the time is up."""
        began, pause = time.monotonic(), 0.01
        while (waited := time.monotonic() - began) < self._timeout:
            yield waited
            time.sleep(pause)
            pause = min(pause * 2, 0.5)
        raise Unavailable(f"waited {waited:.0f} s for {what}; see `holdfast status`")

    def _call(self, method: str, target: str, body: Json | None) -> Any:
        headers = {"content-type": "application/json"} if body else {}
        tls, failures = self._tls(), dict[str, str]()
        seen, may_have_acted = self._seen, False
        try:
            for _ in self.polls(f"a manager to answer {method} {target}"):
                manager, is_sent = self._managers[0], False
                try:
                    if method != "GET":
                        if seen is None:
                            seen = _ask(manager, tls, "GET", path("revision"), None, {})["revision"]
                        headers["holdfast-seen"], is_sent = str(seen), True
                    return _ask(manager, tls, method, target, body, headers)
                except (Unavailable, OSError, http.client.HTTPException) as error:
                    LOG.debug("Manager %s failed %s %s: %s", manager, method, target, error)
                    failures[manager] = str(error)
                    may_have_acted |= is_sent and not isinstance(error, ConnectionRefusedError)
                    self._managers[:] = sorted(self._managers, key=manager.__eq__)
                except Error as error:
                    if may_have_acted:
                        raise type(error)(f"{error}. An earlier try got no answer, and may have taken effect") from None
                    if not isinstance(error, Outdated) or self._seen is not None:
                        raise
                    # Nothing has been done, and the caller is still waiting, so it still wants this.
                    seen = None
        except Unavailable as error:
            raise Unavailable("; ".join([str(error), *(": ".join(it) for it in failures.items())])) from None

    def _tls(self) -> Tls:
        try:
            return Tls(self._trust.tls(), self._trust)
        except (OSError, ValueError) as error:
            why = f"{self._trust.credential} must be a readable file from `holdfast credential issue project`: {error}"
            raise Error(why) from error


def _ask(manager: str, tls: Tls, method: str, target: str, body: Json | None, headers: Mapping[str, str]) -> Any:
    connection = http.client.HTTPSConnection(manager, timeout=TRY_SECONDS, context=tls.context)
    try:
        connection.connect()
        if tls.trust.is_revoked(connection.sock.getpeercert(binary_form=True) or b""):
            raise ssl.SSLCertVerificationError("its credential has been revoked")
        connection.request(method, target, json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        text = response.read()
    finally:
        connection.close()
    try:
        answer = json.loads(text)
    except ValueError:
        raise Unavailable(f"it answered {response.status} with {text[:200]!r}") from None
    if response.status != http.HTTPStatus.OK:
        raise KINDS.get(answer["kind"], Error)(answer["message"])
    return answer
