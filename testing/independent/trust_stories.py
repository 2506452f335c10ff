"""Stories about credentials, and about clients that send nonsense."""

import http.client
import json
import re
import socket
import time
from contextlib import suppress

from cluster import tls_context
from faults import copy_etcd, erase_etcd, insist_on_rebuild, story
from nbd_client import Connection
from ownership_stories import finish, new_machine
from record import BLOCK
from workload import DENSE, MIB


def call(w, credential, method, path, body=None):
    """Asks every manager, and returns whether any did as it was asked."""
    managers = re.findall(r'http = "(.*)"', (w.cluster.folder / "cluster.toml").read_text())
    context = tls_context(*[w.cluster.folder / "credentials" / f"{credential}.pem"] if credential else [])
    for manager in managers:
        with suppress(OSError, http.client.HTTPException):
            connection = http.client.HTTPSConnection(manager, context=context, timeout=20)
            connection.request(method, path, body and json.dumps(body), {"content-type": "application/json"})
            if connection.getresponse().status < 300:
                return True
    return False


def opens(w, volume, tls):
    with suppress(OSError), Connection(socket.create_connection(w.cluster.nbd_address, 20), volume, tls):
        return True
    return False


@story
def roles(w):
    """Strangers, and holders of weak credentials, try what only an administrator may do."""
    cluster, name = w.cluster, w.new_name("onlooker")
    cluster.must("credential", "issue", "read-only", name)
    cluster.must("credential", "issue", "nbd-client", name, "--volume", "steady")
    if not call(w, f"read-only-{name}", "GET", "/v1/status"):
        w.complain("service", "a read-only credential cannot read the status")
    changes = [
        ("POST", "/v1/volumes/idle/detach", {"force": True}),
        ("POST", "/v1/volumes/idle/snapshots", {"name": "stolen"}),
        ("DELETE", "/v1/volumes/idle"),
        ("POST", "/v1/map/confirm", {}),
        ("POST", "/v1/scrub", {}),
    ]
    reads = [("GET", "/v1/volumes/idle"), ("GET", "/v1/status"), ("GET", "/v1/audit")]
    for credential in (None, f"read-only-{name}", "hypervisor-gateway2", "server-server1"):
        for attempt in changes + reads * (credential != f"read-only-{name}"):
            if call(w, credential, *attempt):
                w.complain("trust", f"{credential or 'a stranger'} was allowed {attempt}")
    for tls in (None, tls_context(), cluster.nbd_tls(name)):
        if opens(w, "idle", tls):
            w.complain("trust", "a volume was opened over TCP without a credential that names it")
    cluster.must("volume", "create", name, "--size", "1M")
    cluster.must("volume", "delete", name)
    log = cluster.json("audit")
    if not any(name in entry["what"] and entry["what"].startswith("DELETE") for entry in log):
        w.complain("trust", f"the audit log lacks the delete of {name}")


@story
def revocation(w):
    """A credential is revoked. Then the site loses power, and etcd is lost or comes back from before."""
    cluster, name = w.cluster, w.new_name("thief")
    cluster.must("credential", "issue", "admin", name)
    restore = copy_etcd(w)
    cluster.must("credential", "revoke", f"admin-{name}")
    time.sleep(2)
    w.cut_site()
    restore() if w.chance() else erase_etcd(w)
    if w.chance():
        cluster.erase(cluster.folder / "state")  # Then only the drives know of it.
    cluster.start()
    insist_on_rebuild(w)
    w.expect_service("after the map's rebuild")
    time.sleep(2)
    if call(w, f"admin-{name}", "GET", "/v1/status"):
        w.complain("trust", f"admin-{name} was revoked, and works again")


@story
def rotation(w):
    """Every credential is replaced under load, perhaps with the authority, and the old ones are revoked."""
    w.cluster.must("credential", "rotate", w.random.choice(["--all", "--authority"]))
    w.dwell(2)
    w.cluster.insist("credential", "revoke", "--superseded")


@story
def bad_requests(w):
    """A client sends requests that make no sense. They must fail, and change nothing."""
    machine, size = new_machine(w, w.host), DENSE.size
    machine.load()
    bad = [(kind, offset, BLOCK) for kind in ("read", "write", "trim", "zero") for offset in (1, size, 2**64 - BLOCK)]
    bad += [("read", 0, 2**32 - BLOCK), ("trim", size - BLOCK, MIB), ("write", 0, 100), (99, 0, BLOCK)]
    for kind, offset, length in bad:
        with suppress(OSError), Connection(machine.process.dial(f"{machine.volume}.sock"), machine.volume) as client:
            client.send(0, kind, offset, length, data=b"?" * length if kind == "write" else b"")
            if not client.receive({})[1]:
                w.complain("trust", f"a {kind} of {length} bytes at {offset} succeeded")
    finish(w, machine)
