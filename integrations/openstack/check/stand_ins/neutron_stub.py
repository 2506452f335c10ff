"""A stand-in for Neutron, which Nova calls even for guests that have no network. It has nothing, and makes nothing."""

import json
from collections.abc import Callable
from typing import Any


def application(environ: dict[str, Any], start_response: Callable[..., Any]) -> list[bytes]:
    parts = environ["PATH_INFO"].removesuffix(".json").strip("/").split("/")[1:]
    status, answer = "200 OK", dict[str, Any]()
    if not parts:
        link = {"rel": "self", "href": f"http://{environ['HTTP_HOST']}/v2.0/"}
        answer = {"versions": [{"id": "v2.0", "status": "CURRENT", "links": [link]}]}
    elif parts[0] == "quotas":
        answer = {"quota": {"port": -1}}
    elif len(parts) == 1 and environ["REQUEST_METHOD"] == "GET":
        answer = {parts[0].replace("-", "_"): []}
    else:
        status = "404 Not Found"
    start_response(status, [("Content-Type", "application/json")])
    return [json.dumps(answer).encode()]
