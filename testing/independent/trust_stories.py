"""Stories about credentials, and about clients that send nonsense."""

import http.client
import itertools
import json
import re
import shutil
import socket
import time
from contextlib import ExitStack, closing, suppress
from tempfile import TemporaryDirectory

import snapshots
from cluster import GONE, EXISTS, tls_context
from faults import (
    any_server,
    by_hand,
    comes_true,
    copy_etcd,
    erase_etcd,
    extra_volume,
    fill,
    frozen,
    insist_on_rebuild,
    lose_and_rebuild_map,
    remove_extra_volume,
    require,
    shuffled,
    start_all_but,
    story,
    story_alone,
)
from guest import Guest
from host import Process
from nbd_client import Connection
from ownership_stories import boot_after, finish, new_machine
from record import BLOCK
from upkeep_stories import strike
from workload import DENSE, MIB, Shape, request, spread
from world import World

PRIVATE = ["/v1/audit", "/v1/credentials", "/v1/revocations"]  # Not for tokens


def call(w, credential, method, path, body=None):
    """Asks every manager, and returns whether any did as it was asked."""
    return any(0 < w.cluster.ask(name, method, path, body, credential)[0] < 300 for name in w.cluster.named("manager"))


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


def may(who, method, path):
    """The table of roles in docs/operating/security.md."""
    if method != "GET":
        return who == "read-only" and path == "/v1/tokens"
    if who in ("read-only", "token"):
        return not path.startswith("/v1/map") and (who != "token" or path not in PRIVATE)
    own = {"hypervisor": ["/v1/volumes"], "manager": ["/v1/revocations", "/v1/marks"]}
    return who != "stranger" and path in ["/v1/ready", "/v1/revision", *own.get(who, [])]


@story_alone(light_load=True)
def every_operation(w):
    """Every weak credential tries every operation of the API, also under odd spellings. Each change is in the audit log."""
    cluster = w.cluster
    cluster.must("credential", "issue", "read-only", "x")
    cluster.must("snapshot", "create", "idle@server1")
    token = json.loads(cluster.ask("manager1", "POST", "/v1/tokens", {"seconds": 600})[1])["token"]
    callers = {"read-only": "read-only-x", "hypervisor": "hypervisor-gateway2", "server": "server-server1"}
    callers |= {"manager": "manager-1", "token": None, "stranger": None}
    cluster.must("project", "create", "idle")
    later = dict(project="idle", trashed="idle", job="flatten:" + cluster.json("volume", "show", "idle")["id"])
    operations = [
        (method.upper(), path.format(volume="idle", name="server1", id="idle", pool="idle", **later))
        for path, methods in json.loads(cluster.must("openapi"))["paths"].items()
        for method in methods
    ]
    for (method, path), (who, credential) in itertools.product(operations, callers.items()):
        odd = [f"{path}/", f"/{path}", f"/v1/ready/../..{path}", path.replace("/v1/", "/v1/volumes/..%2F")]
        odd += [f"{path[:4]}%{ord(path[4]):x}{path[5:]}", f"{path}?/v1/ready", f"https://x{path}"]
        for spelling in [] if may(who, method, path) else [path, *odd]:
            status, text = cluster.ask("manager1", method, spelling, None, credential, token if who == "token" else None)
            w.reached["refusals"] += 1
            is_hidden = status == 404 and (spelling != path or who == "hypervisor")
            # A hypervisor may ask for a volume, so its query is judged first. That must tell it nothing of the volume.
            if (status, who, method, spelling) == (400, "hypervisor", "GET", "/v1/volumes/idle?/v1/ready"):
                is_hidden = (status, text) == cluster.ask("manager1", method, "/v1/volumes/none?/v1/ready", None, credential)
            if status not in (401, 403) and not is_hidden:
                w.complain("trust", f"{who} got {status} for {method} {spelling}: {text[:200]}")
    # With no body, and under a name that nothing has, most fail. Even those must be logged.
    changes = [(method, path.replace("idle", "none").replace("server1", "none")) for method, path in operations]
    changes = [(method, path) for method, path in changes if method != "GET"]
    for method, path in changes:
        cluster.ask("manager1", method, path)
    logged = {tuple(entry["what"].split()[:2]) for entry in cluster.json("audit") if entry["who"] == "admin-root"}
    if missing := set(changes) - logged:
        w.complain("trust", f"the audit log lacks {missing}")
    cluster.must("snapshot", "delete", "idle@server1")


@story_alone(light_load=True)
def held_requests(w):
    """A thief begins requests while his credentials are good, and sends the last byte of each long after they have ended."""
    cluster, held = w.cluster, {}
    address = cluster.layout["manager1"]["addresses"][1]
    cluster.must("credential", "issue", "admin", "revoked")
    cluster.must("credential", "issue", "admin", "expired", "--valid-for", "5s")
    for name in ("revoked", "expired"):
        for path, body in {"/v1/volumes": {"name": name, "size_bytes": MIB}, "/v1/map/rebuild": {"apply": True}}.items():
            context, body = tls_context(cluster.folder / "credentials" / f"admin-{name}.pem"), json.dumps(body).encode()
            connection = held[name, path] = http.client.HTTPSConnection(address, context=context, timeout=20)
            connection.request("POST", path, body[:-1], {"content-type": "application/json", "content-length": len(body)})
    time.sleep(1)
    cluster.must("credential", "revoke", "admin-revoked")
    for name, seconds in ("revoked", 2), ("expired", 15):
        time.sleep(seconds)
        for path in [path for owner, path in held if owner == name]:
            with suppress(OSError, http.client.HTTPException), closing(held[name, path]) as connection:
                connection.send(b"}")
                if connection.getresponse().status < 300:
                    w.complain("trust", f"POST {path} was obeyed for a credential that was {name} by then")


@story
def rotation(w):
    """Every credential is replaced under load, perhaps with the authority, and the old ones are revoked."""
    w.cluster.must("credential", "rotate", w.random.choice(["--all", "--authority"]))
    w.dwell(2)
    revoke_superseded(w)


def revoke_superseded(w: World) -> None:
    # These guests, unlike QEMU, read their files at each dial. So they need none of the old ones that the command names.
    for _ in range(2):
        outcome = w.cluster.insist("credential", "revoke", "--superseded", done=["NBD clients over TCP"])
        if outcome.returncode == 0:
            return
        advice = re.search(r"`holdfast (credential revoke [0-9a-f ]+)`", outcome.stderr)
        w.cluster.insist(*advice[1].split())
    w.cluster.insist("credential", "revoke", "--superseded")


@story_alone()
def keys_amid_faults(w: World) -> None:
    """The key to the permits is replaced again and again, while a clone is flattened. Some processes miss each step."""
    cluster, shape = w.cluster, Shape(32 * MIB)
    with extra_volume(w, "image", shape.size) as image:
        fill(w, image)
        snapshots.take(w, image.machine, "image@gold")
        snapshots.read(w, "image@gold", shape)
        for _ in range(4):
            cluster.insist("volume", "clone", "image@gold", clone := w.new_name("clone"), done=EXISTS)
            cluster.insist("volume", "uri", clone, "--gateway", w.host.gateway)
            w.guests[clone] = Guest(w, clone, shape, ["snapshot", "image@gold"], queues=1, slowness=5)
            cluster.must("credential", "rotate", "--authority")
            strike(w) if w.chance() else time.sleep(3)
            absent = w.random.choice([any_server(w), w.random.choice(cluster.named("manager")), "gateway1"])
            flattening = w.spawn(cluster.run, "volume", "flatten", clone)
            w.dwell(0.5)
            if w.chance():
                revoke_superseded(w)
            else:
                time.sleep(3)
                with frozen(w, absent):
                    cluster.insist("credential", "revoke", "--superseded", "--force")
                    w.dwell(3)
            strike(w)
            if w.chance(0.3):
                w.cut_site()
                lose_and_rebuild_map(w)
            flattening.join()
            cluster.insist("volume", "flatten", clone, done=["not a clone"], repeated=True)
            w.expect_service("with a new key to the permits")
            remove_extra_volume(w, clone)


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


@story_alone(light_load=True)
def revocation_in_the_dark(w):
    """Some servers are dark while credentials are revoked. The map is lost, and those servers return first."""
    cluster, servers = w.cluster, shuffled(w, w.cluster.named("server"))
    count = w.random.choice([1, 2, 2, 3])
    stale, fresh = servers[:count], servers[count:]
    cluster.must("credential", "issue", "admin", "thief")
    w.new_volume("unused", DENSE.size, w.host)  # Beside a local guest, every client over TCP is refused.
    cluster.must("credential", "issue", "nbd-client", "thief", "--volume", "unused")
    works = {
        "admin-thief": lambda: call(w, "admin-thief", "GET", "/v1/volumes"),
        "nbd-client-thief": lambda: opens(w, "unused", cluster.nbd_tls("thief")),
    }
    if not all(attempt() for attempt in works.values()):
        w.complain("trust", "a new credential does not work")
    restore = copy_etcd(w)
    w.cut(*stale)
    time.sleep(w.random.uniform(0, 6))
    revoked = [name for name in works if not cluster.run("credential", "revoke", name).returncode]
    require(revoked, f"nothing was revoked without {stale}")
    w.cut_site()
    restore() if w.chance() else erase_etcd(w)
    cluster.erase(cluster.folder / "state")
    for absent in (fresh, []):
        start_all_but(w, *absent)
        cluster.run("map", "rebuild", "--yes") if absent else insist_on_rebuild(w)
        if comes_true(lambda: any(works[name]() for name in revoked), 8):
            return w.complain("trust", f"one of {revoked} was revoked, and works again without {absent}")
    cluster.insist("volume", "delete", "unused", "--force", "--purge", done=GONE)


@story_alone(light_load=True)
def revoked_hypervisor(w):
    """Its guest must be cut off, and stay so when the servers have restarted under a rebuilt map."""
    cluster, (here, there) = w.cluster, w.other_hosts
    old = new_machine(w, here)
    old.load()
    old.boot.deposed = time.monotonic()
    cluster.must("credential", "revoke", f"hypervisor-{here.gateway}")
    time.sleep(3)
    old.boot.barred = time.monotonic()
    w.spawn(old.submit, spread("read", DENSE.size) + spread("write", DENSE.size)).join(2)
    w.cut_site(sparing=[here.gateway])
    erase_etcd(w)
    cluster.erase(cluster.folder / "state")
    cluster.start()
    insist_on_rebuild(w)
    w.spawn(old.submit, spread("read", DENSE.size) + spread("write", DENSE.size)).join(5)
    old.end()
    cluster.insist("volume", "attach", old.volume, "--force", "--gateway", there.gateway)
    finish(w, boot_after(w, old, there))


@story
def expiry_and_limits(w):
    """A credential runs out, and a volume is held to its limit."""
    cluster, name = w.cluster, w.new_name("brief")
    cluster.must("credential", "issue", "admin", name, "--valid-for", "3s")
    end = time.monotonic() + 3
    with extra_volume(w, w.new_name("v"), DENSE.size) as guest:
        cluster.insist("volume", "limit", guest.volume, "--iops", 100)
        time.sleep(3)
        start = time.monotonic()
        w.complete(guest.volume, [request("write", n * BLOCK, BLOCK) for n in range(400)])
        if time.monotonic() - start < 3.5:
            w.complain("trust", f"400 writes took {time.monotonic() - start:.1f} s at a limit of 100 a second")
    time.sleep(max(0, end + 11 - time.monotonic()))
    if call(w, f"admin-{name}", "GET", "/v1/volumes"):
        w.complain("trust", f"admin-{name} has expired, and works")


@story
def hostile_hypervisor(w):
    """With only its own credential, it asks for another's volume, starts under another's name, and sends noise."""
    cluster, credential = w.cluster, "hypervisor-gateway2"
    for path, body in [("attach", {"gateway": "gateway2", "force": True}), ("invite", {"gateway": "gateway2"})]:
        if call(w, credential, "POST", f"/v1/volumes/steady/{path}", body):
            w.complain("trust", f"a hypervisor could {path} itself")
    if not any("gateway2" in entry["who"] for entry in cluster.json("audit", "--refusals")):
        w.complain("trust", "the audit log lacks a hypervisor's refusals")

    folder, stolen = cluster.folder.parent / w.new_name("impostor"), cluster.folder / f"credentials/{credential}.pem"
    (folder / "credentials").mkdir(parents=True)
    shutil.copy(cluster.folder / "cluster.toml", folder)
    shutil.copy(stolen, folder / "credentials/hypervisor-gateway1.pem")
    cluster.kill("gateway1")  # A true twin would now be given its volumes.
    options = ["--name", "gateway1", "--socket-dir", folder / "s", "--retain-dir"]
    in_memory = TemporaryDirectory(dir="/dev/shm")
    with in_memory as memory, by_hand(w, "--cluster", folder / "cluster.toml", "gateway", *options, memory):
        time.sleep(6)
        if list(folder.glob("s/*.sock")):
            w.complain("trust", "a hypervisor was given volumes under another's name")
    cluster.start()

    for name in [*cluster.named("server"), *cluster.named("manager")] * 4:
        address, port = cluster.layout[name]["addresses"][0].split(":")
        with suppress(OSError), socket.create_connection((address, port), 2) as link:
            link = tls_context(stolen).wrap_socket(link) if w.chance() else link
            link.sendall(w.random.choice([b"\xff" * MIB, bytes(MIB), w.random.randbytes(MIB)]))
    w.expect_service("beside a hostile hypervisor")


@story_alone(light_load=True)
def deaf_client(w):
    """A client asks for much on many connections, and reads no reply. Its neighbours must not pay for that."""
    with extra_volume(w, "deaf", 32 * MIB) as guest, ExitStack() as connections:
        fill(w, guest)
        with suppress(OSError):
            for _ in range(24):
                client = connections.enter_context(Connection(guest.machine.process.dial("deaf.sock"), "deaf"))
                for handle in range(4):
                    client.send(handle, "read", 0, 32 * MIB)
        time.sleep(20)
        w.expect_service("beside a client that reads no replies")
        connections.close()


@story_alone(light_load=True, set=["gateway.lanes=1"])
def deaf_clients_lose_their_disks(w):
    """Volume after volume is taken from clients that read no replies, or never finish a write. Memory must stay bounded."""
    with ExitStack() as connections:
        for _ in range(10):
            w.new_volume(name := w.new_name("deaf"), 32 * MIB, w.host)
            process, reads = Process(w.host, name, "qemu"), w.chance()
            connections.callback(process.end)
            for _ in range(7):
                client = connections.enter_context(Connection(process.dial(f"{name}.sock"), name))
                client.send(0, "read", 0, 32 * MIB) if reads else client.send(0, "write", 0, 32 * MIB, data=b"x" * 31 * MIB)
            time.sleep(1)
            w.cluster.must("volume", w.random.choice(["detach", "delete"]), name, "--force")
            w.cluster.run("volume", "delete", name)
        w.expect_service("beside clients that have lost their disks")


@story
def tokens(w):
    """A token can look and not touch. One that is altered is worth nothing, nor is one whose credential is revoked."""
    cluster, name = w.cluster, w.new_name("viewer")
    cluster.must("credential", "issue", "read-only", name)
    status, text = cluster.ask("manager1", "POST", "/v1/tokens", {"seconds": 600}, f"read-only-{name}")
    require(0 < status < 300, f"no token was given: {status} {text}")
    token = json.loads(text)["token"]

    def allows(token, *attempt):
        return any(0 < cluster.ask(it, *attempt, credential=None, token=token)[0] < 300 for it in cluster.named("manager"))

    if not allows(token, "GET", "/v1/status"):
        w.complain("service", "a token cannot read the status")
    attempts = [("GET", "/v1/audit"), ("GET", "/v1/credentials"), ("DELETE", "/v1/volumes/idle")]
    attempts += [("POST", "/v1/volumes/idle/detach", {"force": True}), ("POST", "/v1/tokens", {"seconds": 600})]
    for attempt in attempts:
        if allows(token, *attempt):
            w.complain("trust", f"a token was allowed {attempt}")
    for at in range(0, len(token) - 2, 7):
        if allows(token[:at] + "12"[token[at] == "1"] + token[at + 1 :], "GET", "/v1/status"):
            w.complain("trust", f"a token works with its character {at} changed")
    cluster.insist("credential", "revoke", f"read-only-{name}")
    if not comes_true(lambda: not allows(token, "GET", "/v1/status"), 10):
        w.complain("trust", "a token has outlived its credential")


@story
def bandwidth_limit(w):
    """A volume is held to its bandwidth, over both ways in together."""
    with extra_volume(w, w.new_name("v"), DENSE.size) as guest:
        w.cluster.insist("volume", "limit", guest.volume, "--bandwidth", "4M")
        time.sleep(3)
        start, ways = time.monotonic(), {"read": None, "write": guest.machine.ring()}
        batches = {kind: [request(kind, n * MIB, MIB) for n in range(8)] for kind in ways}
        for thread in [w.spawn(guest.machine.submit, batches[kind], way) for kind, way in ways.items()]:
            w.wait_for(thread, "requests under a limit")
        if time.monotonic() - start < 3.3:  # The last request, and a tenth of a second, need not be paid for.
            w.complain("trust", f"16 MiB took {time.monotonic() - start:.1f} s at a limit of 4 MiB a second")
        w.cluster.insist("volume", "limit", guest.volume, "--bandwidth", "0")
