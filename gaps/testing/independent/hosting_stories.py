"""Stories about the trash, names, protection, quotas and jobs. Something fails during the commands, and after them."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

import snapshots
from cluster import EXISTS, GONE, PATIENCE, QUICKLY, wait_until
from faults import frozen, lose_and_rebuild_map, require, shuffled, story_alone
from guest import Machine
from ownership_stories import boot, either_frontend, finish, new_machine, passing_fault, pause, run
from workload import DENSE, MIB, request, spread
from world import World


@contextmanager
def trouble(w: World) -> Iterator[None]:
    fault = passing_fault(w, w.host)
    w.dwell(0.4)
    yield
    fault.join()


def upheaval(w: World) -> None:
    """The site loses power, and etcd is lost. Only what the drives have is left."""
    w.cut_site()
    lose_and_rebuild_map(w)


def expect(w: World, is_so: object, promise: str, text: str) -> None:
    if not is_so:
        w.complain(promise, text)


def refused(w: World, promise: str, *words: object) -> None:
    expect(w, w.cluster.run(*words).returncode, promise, f"`{' '.join(map(str, words))}` was not refused")


def volumes(w: World, *filters: str) -> dict[str, dict]:
    return {volume["name"]: volume for volume in w.cluster.json("volume", "list", *filters)}


def busy_machine(w: World) -> Machine:
    machine = new_machine(w, w.host, frontend=either_frontend(w))
    machine.load()
    return machine


def keep(w: World, machine: Machine, label: str) -> str:
    """Takes a snapshot that differs from every earlier one, and reads it."""
    run(w, machine, spread("write", DENSE.size))
    snapshots.take(w, machine, name := f"{machine.volume}@{label}")
    snapshots.read(w, name, DENSE)
    return name


@contextmanager
def shut_down(w: World, machine: Machine) -> Iterator[None]:
    """The guest ends with no flush. The block must detach its volume, which is then judged as one."""
    pause(w, machine)
    run(w, machine, spread("write", DENSE.size))
    machine.end()
    machine.boot.requests.append(flush := request("flush"))
    flush.start = time.monotonic()
    yield
    flush.end = time.monotonic()


def start(w: World, volume: str, like: Machine | str) -> Machine:
    """The disk must be as that machine left it, or the same as that snapshot."""
    w.cluster.insist("volume", "uri", volume)
    return boot(w, w.host, volume, ["snapshot", like] if isinstance(like, str) else ["crash", like.boot_index])


@story_alone(light_load=True)
def trash(w: World) -> None:
    """Two volumes of one name are deleted in turn. One is purged, and the other must come back with its snapshot."""
    cluster, first = w.cluster, busy_machine(w)
    name, snapshot = first.volume, keep(w, first, "s")
    kept = volumes(w)[name]["id"]
    with shut_down(w, first), trouble(w):
        cluster.insist("volume", "delete", name, "--with-snapshots", done=GONE)
    w.new_volume(name, DENSE.size, w.host)
    purged, second = volumes(w)[name]["id"], boot(w, w.host, name, ["blank"])
    cluster.must("volume", "clone", parent := keep(w, second, "parent"), "child")
    with shut_down(w, second), trouble(w):
        cluster.insist("volume", "delete", name, "--with-snapshots", done=GONE)
    cluster.insist("trash", "purge", purged)
    upheaval(w)
    refused(w, "catalog", "volume", "undelete", purged)
    with trouble(w):
        cluster.run("volume", "undelete", kept, "--name", "back")
    if "back" not in volumes(w):
        cluster.must("volume", "undelete", kept, "--name", "back")
    w.record.snapshots["back@s"] = w.record.snapshots[snapshot]
    snapshots.read(w, "back@s", DENSE)
    finish(w, start(w, "back", first))
    finish(w, start(w, "child", parent))


@story_alone(light_load=True)
def undone_rollback(w: World) -> None:
    """A rollback replaces unflushed writes. A guest works on, and then the rollback is undone."""
    cluster, before = w.cluster, busy_machine(w)
    snapshot = keep(w, before, "s")
    with shut_down(w, before), trouble(w):
        cluster.insist("snapshot", "rollback", snapshot)
    with start(w, before.volume, snapshot) as after:
        after.load()
        cluster.insist("snapshot", "delete", snapshot, done=GONE)  # Its merge must spare what the trash reads.
        w.dwell(3)
        upheaval(w)
    replaced = min(entry["name"] for entry in cluster.json("trash", "list"))
    cluster.must("volume", "undelete", replaced)
    with trouble(w):
        cluster.insist("snapshot", "rollback", replaced)
    finish(w, start(w, before.volume, before))


@story_alone(light_load=True)
def rename_and_protect(w: World) -> None:
    """Two volumes swap their names. Data and protection must follow the volume."""
    cluster, one, other = w.cluster, busy_machine(w), busy_machine(w)
    keep(w, one, "s")
    cluster.must("volume", "protect", one.volume)
    refused(w, "ownership", "volume", "rename", other.volume, "taken", *QUICKLY)
    with shut_down(w, one), shut_down(w, other):
        for old, new in [(one.volume, "spare"), (other.volume, one.volume), ("spare", other.volume)]:
            with trouble(w):
                cluster.insist("volume", "rename", old, new, done=GONE + EXISTS)
    upheaval(w)
    protected, image = other.volume, cluster.folder.parent / "zeros.raw"
    image.write_bytes(bytes(DENSE.size))
    refused(w, "catalog", "volume", "import", image, protected, "--overwrite")
    refused(w, "catalog", "snapshot", "rollback", f"{protected}@s", "--purge")
    refused(w, "catalog", "volume", "delete", protected, "--with-snapshots", "--force", "--purge")
    cluster.must("volume", "unprotect", protected)
    finish(w, start(w, protected, one))
    finish(w, start(w, one.volume, other))


@story_alone(light_load=True)
def quota_race(w: World) -> None:
    """A project's credential asks every manager for more than its quotas, all at once."""
    cluster, granted = w.cluster, []
    cluster.must("project", "create", "acme")
    cluster.must("credential", "issue", "project", "panel", "--project", "acme")
    cluster.must("volume", "create", "first", "--size", MIB, "--project", "acme")
    cluster.must("snapshot", "create", "first@s")
    as_tenant = ["env", f"HOLDFAST_CREDENTIAL={cluster.folder}/credentials/project-panel.pem"]

    def ask(name: str, size: int, *words: object) -> None:
        command = cluster.spawn(*words, *QUICKLY, through=as_tenant)
        cluster.note(f"{words}: {(said := command.communicate()[1])}")
        w.reached["refusals by a quota"] += "quota" in said
        if not command.returncode:
            granted.append((name, size))

    def audit(mebibytes: int, most: int) -> None:
        sizes = {name: it["size_bytes"] for name, it in volumes(w, "--project", "acme").items()}
        taken = {f"{it['volume']}@{it['name']}": 0 for it in cluster.json("snapshot", "list")}
        is_within = sum(sizes.values()) <= mebibytes * MIB and max(len(sizes), len(taken)) <= most
        expect(w, is_within, "quotas", f"{sizes} and {[*taken]} pass {mebibytes} MiB or {most} of each")
        lost = [name for name, size in granted if (sizes | taken).get(name, -1) < size]
        expect(w, not lost, "catalog", f"{lost} were granted, and are gone or smaller")
        for manager in cluster.named("manager"):
            status, listing = cluster.ask(manager, "GET", "/v1/volumes", credential="project-panel")
            expect(w, status != 200 or "steady" not in str(json.loads(listing)), "trust", "a tenant lists others")
            for method in ("GET", "DELETE"):
                status, _ = cluster.ask(manager, method, "/v1/volumes/steady", credential="project-panel")
                expect(w, status in (0, 404, 503), "trust", f"a tenant's {method} of another's volume got {status}")

    for mebibytes, most in [(64, 3), (24, 12), (40, 14)]:
        quotas = ["--quota", mebibytes * MIB, "--max-volumes", most, "--max-snapshots", most]
        cluster.insist("project", "set", "acme", *quotas)
        wishes = [("first", most * MIB, "volume", "resize", "first", "--size", most * MIB)]
        for name in [w.new_name("q") for _ in range(8)]:
            wishes.append((name, 4 * MIB, "volume", "create", name, "--size", 4 * MIB))
            wishes.append((f"{name}c", MIB, "volume", "clone", "first@s", f"{name}c"))
            wishes.append((f"first@{name}", 0, "snapshot", "create", f"first@{name}"))
        with trouble(w):
            for thread in [w.spawn(ask, *wish) for wish in shuffled(w, wishes)]:
                w.wait_for(thread, "a tenant's command")
        audit(mebibytes, most)
    upheaval(w)
    ask("large", mebibytes * MIB, "volume", "create", "large", "--size", mebibytes * MIB)
    audit(mebibytes, most)
    for name in volumes(w, "--project", "acme"):
        cluster.insist("volume", "delete", name, "--with-snapshots", "--purge", done=GONE)
    require(granted and w.reached["refusals by a quota"], "no quota was reached")


@story_alone(light_load=True)
def orphaned_jobs(w: World) -> None:
    """A job waits for a frozen gateway. Its caller and all managers die. It must finish, unless it is cancelled."""
    cluster, host = w.cluster, w.other_hosts[0]
    for kind, cancels in shuffled(w, [(kind, it) for kind in ("delete", "rename", "rollback") for it in (False, True)]):
        machine = new_machine(w, host)
        volume, renamed, snapshot = machine.volume, f"{machine.volume}r", keep(w, machine, "s")
        words = {
            "delete": ["volume", "delete", volume, "--with-snapshots"],
            "rename": ["volume", "rename", volume, renamed],
            "rollback": ["snapshot", "rollback", snapshot],
        }

        def running(kind: str = kind) -> list[str]:
            return [job["id"] for job in cluster.json("job", "list") if job["kind"] == kind]

        run(w, machine, spread("write", DENSE.size), [request("flush")])
        machine.end()
        wait_until(lambda volume=volume: not volumes(w)[volume]["clients"], "the guest's end to be known")
        with frozen(w, host.gateway):
            with cluster.spawn(*words[kind]) as caller:
                wait_until(running, f"a {kind} to be listed")
                (job,) = running()
                caller.kill()
            if cancels:
                cluster.must("job", "cancel", job)
            cluster.kill(*cluster.named("manager"))
        cluster.start()
        wait_until(lambda: not running(), f"{job} to end")
        time.sleep(2)  # For a step that should not come.
        is_done = not cluster.run("job", "watch", job, "--timeout", f"{PATIENCE}s").returncode
        expect(w, is_done != cancels, "jobs", f"{job}: done is {is_done}, and cancelled is {cancels}")
        names = [volume] if cancels else {"delete": [], "rename": [renamed], "rollback": [volume]}[kind]
        if (left := sorted({volume, renamed} & set(volumes(w)))) != names:
            return w.complain("jobs", f"{job} left {left}, and not {names}")
        for name in names:
            cluster.insist("volume", "uri", name, "--gateway", host.gateway)
            origin = ["snapshot", snapshot] if kind == "rollback" and not cancels else ["crash", machine.boot_index]
            finish(w, boot(w, host, name, origin))
