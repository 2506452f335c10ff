"""What Nova and Cinder tell each other. Both store it, so a later version must still read these keys."""

from typing import NotRequired, TypedDict
from urllib.parse import unquote, urlsplit

PROTOCOL = "holdfast"


class Guest(TypedDict):
    """In Nova's connector, under the key `PROTOCOL`."""

    gateway: str
    instance: str
    # An operator has declared dead the host that it comes from.
    evacuates: NotRequired[bool]


class Address(TypedDict):
    """In a connection's data. It holds only on the gateway's host, and only until that attachment ends."""

    socket: str
    export: str


def address_of(uri: str) -> Address:
    parts = urlsplit(uri)
    return {"socket": unquote(parts.query.removeprefix("socket=")), "export": unquote(parts.path[1:])}
