#!/usr/bin/env python3
"""Has a build of Holdfast store one of everything, cuts its power under load, and packs what is left.

    testing/golden/maker/make.py PATH/TO/holdfast testing/golden/release-N

../README.md describes the result.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster import DIR, MIB, NBD_PORT, Cluster, drives_holding, wait_until, write_text
from disks import BLOCK, ZEROS, Disk, Model

AWAY = "server1"
# The drives of all these are declared to tear cleanly. Groups of the pool `default` mix both kinds.
FAST = ["server7", "server8", "server9"]
SHADOWED = ["server5", *FAST]
A_LIFETIME = "36500d"
BACKED_UP = ["tenant@full", "tenant@increment"]
LEFT_OUT = ["./logs/*", "./run/*", "./etcd/*/member", "./host/host.so", "./host/*.sh", "*.sock", "*.vblk", "*.counters"]


def add_a_pool(cluster: Cluster) -> None:
    cluster.run("pool create fast-1 --tier nvme")
    for rack in (1, 2, 3):
        cluster.run(f"local add --rack rack{rack} --pool fast-1 --drives 1")
    cluster.run("wait healthy")
    cluster.run("local stop", *SHADOWED)
    drives = [str(drive) for server in SHADOWED for drive in DIR.glob(f"drives/{server}-*.img")]
    cluster.run("drive set --tears cleanly", *drives)
    cluster.run("local start", *SHADOWED)
    cluster.run("wait balanced")


def store_layers(cluster: Cluster) -> None:
    """Snapshots, clones, a rollback, a growth, deletions and limits."""
    cluster.create("db", options="--iops 9000 --bandwidth 200M")
    with cluster.tool("db") as disk:
        for start, name in enumerate(["first", "doomed", "second"]):
            disk.scatter(f"db-{name}", 3 * start)
            cluster.snapshot(f"db@{name}")
        disk.write(ZEROS, 256, 5)
        disk.write("db-large", 900, 300)
        disk.flush()
    cluster.run("snapshot delete db@doomed")
    del cluster.models["db@doomed"]
    cluster.run("volume resize db --size 24M")
    cluster.models["db"].blocks = 24 * MIB // BLOCK

    cluster.clone("db@second", "clone")
    with cluster.tool("clone") as disk:
        disk.scatter("clone", 10)
        disk.write(ZEROS, 512, 4)
        disk.flush()
    cluster.snapshot("clone@kept")
    cluster.clone("clone@kept", "grandchild")
    cluster.clone("db@first", "flattened")
    cluster.run("volume uri flattened")
    cluster.run("volume flatten flattened")

    cluster.create("rolled-back")
    with cluster.tool("rolled-back") as disk:
        for start, name in enumerate(["good", "bad"]):
            disk.scatter(f"rolled-back-{name}", 4 * start)
            cluster.snapshot(f"rolled-back@{name}")
        disk.scatter("undone", 6)
    cluster.run("snapshot rollback rolled-back@good")
    cluster.models["rolled-back"] = cluster.models["rolled-back@good"].copy()

    for name in ["deleted", "detached"]:
        cluster.create(name)
        with cluster.tool(name) as disk:
            disk.scatter(name, 0)
    cluster.run("volume detach detached")
    cluster.run("volume delete deleted")
    del cluster.models["deleted"]
    cluster.create("blank", 1, "--cache write-through")
    # The second makes the export a shared one.
    for _ in range(2):
        cluster.run("volume uri db@first")


def store_tenants(cluster: Cluster) -> None:
    """A project, its trash, schedules, a named attachment and backups."""
    cluster.run("project create acme --quota 1G --max-volumes 9 --max-snapshots 99 --keep-trash 3650d")
    cluster.create("tenant", 4, "--project acme --label tier=gold --serial S-1 --iops 9000")
    cluster.run("volume limit tenant --burst-iops 20000 --burst-for 30s")
    cluster.create("tenant-log", 4, "--project acme")
    cluster.create("trashed", 4, "--project acme")
    for start, name in enumerate(BACKED_UP):
        with cluster.tool("tenant") as disk:
            disk.scatter(name, 5 * start)
        cluster.snapshot(name)
        cluster.run(f"backup create {name} --to file://{DIR}/backups")
    cluster.run("volume attach tenant-log")
    cluster.snapshot("tenant@joint", "tenant-log@joint")
    for name in ["tenant-log", "trashed"]:
        with cluster.tool(name) as disk:
            disk.scatter(name, 1)
    cluster.run("snapshot rollback tenant-log@joint")
    cluster.models["tenant-log"] = cluster.models["tenant-log@joint"].copy()
    cluster.run("volume delete trashed")
    cluster.bring_back("trashed", "volume undelete trashed", cluster.models.pop("trashed"))
    for number, name in enumerate(BACKED_UP):
        restore = f"backup restore {name} restored-{number} --from file://{DIR}/backups"
        cluster.bring_back(f"restored-{number}", restore, cluster.models[name])
    cluster.create("scheduled", 1)
    for kind in ["snapshot", "backup"]:
        cluster.run(f"{kind} schedule scheduled --every {A_LIFETIME} --keep 3")

    cluster.create("named", 4, "--project acme")
    with cluster.tool("named") as disk:
        disk.scatter("named", 0)
    cluster.run("volume detach named")
    cluster.run("volume attach named --holder vm-1")
    attachment = cluster.ask("volume show named")["attachments"][0]["id"]
    cluster.bring_back("named", f"volume release {attachment}", cluster.models.pop("named"))


def store_pools(cluster: Cluster) -> None:
    """A quota for a tier, and a volume that has moved beneath its snapshot and its clone."""
    cluster.run("project set acme --tier-quota nvme=8M")
    cluster.create("tiered", 4, "--project acme --tier nvme --hypervisor gateway1")
    cluster.refused["volume create too-large --size 5M --project acme --tier nvme"] = "quota"
    cluster.create("promoted", 4)
    with cluster.tool("promoted") as disk:
        disk.scatter("promoted-snapshot", 0)
        cluster.snapshot("promoted@before")
        cluster.clone("promoted@before", "left-behind")
        disk.scatter("promoted-before", 3)
        cluster.run("volume move promoted --tier nvme")
        disk.scatter("promoted-after", 6)


def store_sets(cluster: Cluster) -> None:
    """Volumes that are backed up together, from snapshots that the backups own, and others that are scheduled so."""
    for name in ["set-db", "set-wal"]:
        cluster.create(name, 2)
        with cluster.tool(name) as disk:
            disk.scatter(name, 0)
    cluster.run(f"backup create set-db set-wal --to file://{DIR}/backups")
    # Either one brings the other.
    for named, other in itertools.permutations(["set-db", "set-wal"]):
        restore = f"backup restore --together {named} --suffix=-with-{named} --from file://{DIR}/backups"
        cluster.bring_back(f"{other}-with-{named}", restore, cluster.models[other])
    for name in ["scheduled-db", "scheduled-wal"]:
        cluster.create(name, 1)
    for kind in ["snapshot", "backup"]:
        cluster.run(f"{kind} schedule scheduled-db scheduled-wal --every {A_LIFETIME} --keep 3")


def store_unfinished_work(cluster: Cluster) -> None:
    """Tokens whose volumes have moved or gone, and imports that have stopped half way."""
    for token, (name, fate) in enumerate([("moved", "is now in another project"), ("purged", "has been purged")], 1):
        cluster.post_once("/v1/volumes", {"name": name, "size_bytes": MIB, "token": token}, fate)
    cluster.run("volume set moved --project acme")
    cluster.run("volume rename moved renamed")
    cluster.models["renamed"] = Model(MIB // BLOCK)
    cluster.run("volume delete purged")

    cluster.create("mixture", 4)
    with cluster.tool("mixture") as disk:
        disk.scatter("mixture", 0)
    cluster.run("volume detach mixture")
    cluster.run("volume attach mixture --holder unfinished-import/since-then")
    cluster.run("volume release", cluster.ask("volume show mixture")["attachments"][0]["id"])
    cluster.bring_back("mixture", "volume accept-partial mixture", cluster.models.pop("mixture"))


def store_credentials(cluster: Cluster) -> None:
    """The first authority and its key to the permits are retired. The second is replaced, and still trusted."""
    rotate = f"credential rotate --authority --valid-for {A_LIFETIME}"
    cluster.run(rotate)
    wait_until("the new credentials", lambda: subprocess.call(cluster.command("credential revoke --superseded")) == 0)
    cluster.run(rotate)
    confined = ["nbd-client backup --volume db", "project acme", "backup nightly --volume tenant"]
    for holder in ["admin former", "read-only monitor", *confined]:
        cluster.run(f"credential issue {holder} --valid-for {A_LIFETIME}")
    cluster.run("credential revoke admin-former")


def start_guests(cluster: Cluster) -> dict[str, Disk]:
    """Gives the client that may write to each volume."""
    writers = {"db": cluster.guest("db"), "clone": cluster.guest("clone", "vhost-user")}
    for front_end in ["nbd", "vhost-user"]:
        cluster.create(name := f"retained-{front_end}")
        writers[name] = cluster.guest(name, front_end)

    for name, front_end in [("taken-nbd", "nbd"), ("taken-vhost-user", "vhost-user"), ("barred", "nbd")]:
        cluster.create(name)
        loser = cluster.guest(name, front_end)
        loser.scatter(f"{name}-before", 0)
        cluster.run(f"volume detach {name} --force")
        writers[name] = cluster.guest(name, front_end)
        writers[name].scatter(f"{name}-after", 4)
        cluster.was_deposed(cluster.redial(loser) if name == "barred" else loser)

    cluster.create("write-through", options="--cache write-through")
    writers["write-through"] = cluster.guest("write-through")

    writers["tiered"] = cluster.guest("tiered")

    cluster.create("remote")
    export = urlsplit(cluster.run("volume uri remote")).path[1:]
    link = socket.create_connection((cluster.address, NBD_PORT))
    writers["remote"] = Disk(cluster.models["remote"], link, export, True)

    for name in ["migrating", "migrated"]:
        cluster.create(name)
        writers[name] = cluster.guest(name)
        writers[name].scatter(f"{name}-source", 0)
        destination = cluster.guest(name, gateway="gateway2", incoming=True)
    source, writers["migrated"] = writers["migrated"], destination
    destination.scatter("migrated-destination", 4)
    cluster.guests[-1]["role"] = "holder"
    cluster.was_deposed(source)
    return writers


def cut_one_server_during_moves(cluster: Cluster) -> dict[str, Disk]:
    """A move neither turns nor ends while its goal lacks a copy. One is caught before its turn, and one after."""
    writers = {}
    for name in ["turned", "unturned"]:
        cluster.create(name, options="--pool fast-1")
        writers[name] = cluster.guest(name, gateway="gateway2")
        writers[name].scatter(f"{name}-before", 0)
        cluster.moving[name] = "default"

    def waits_for(job: str, words: str) -> None:
        wait_until(f"`{words}`", lambda: words in (cluster.ask(f"job show {job}")["waiting_for"] or ""))

    # Each round of copying begins with a report of the gateway's, so stopping that holds a move back.
    job = cluster.run("volume move turned --pool default --no-wait")
    waits_for(job, "its data to be copied")
    cluster.send(signal.SIGSTOP, "gateway2")
    waits_for(job, "to save its writes")
    cluster.run("volume move unturned --pool default --no-wait")
    cluster.run(f"local power-cut {AWAY} --seed 1")
    waits_for(job, "to serve with three copies")
    cluster.send(signal.SIGCONT, "gateway2")
    return writers


def check_the_moves(cluster: Cluster) -> None:
    for name, has_turned in [("turned", True), ("unturned", False)]:
        is_in_fast = {drive.split("-")[0] in FAST for drive in drives_holding(f"{name}-while-away", 2)}
        if is_in_fast != {not has_turned} or not cluster.ask(f"volume show {name}")["moving_to"]:
            sys.exit(f"{name} is not at the intended stage of its move; try again")


def describe(cluster: Cluster) -> dict[str, Any]:
    """Fields of `--json` that must never change."""

    def pick(listing: str, *keys: str) -> list[dict[str, Any]]:
        return [{key: entry[key] for key in keys} for entry in cluster.ask(listing)]

    # Any schedule takes another snapshot some day.
    of_snapshots = [f"snapshot list {name}" for name in cluster.models if not re.search("@|^scheduled", name)]
    of_tenants = ["project", "labels", "serial", "schedules", "scheduled_with", "unfinished", "backup_folders"]
    of_places = ["gateway", "pool", "tier"]
    volumes = pick("volume list", "name", "id", "size_bytes", "cache", "limits", "parents", *of_places, *of_tenants)
    for volume in volumes:
        if volume["name"] in cluster.moving:
            del volume["pool"], volume["tier"]
    return {
        "volume list": volumes,
        "pool list": pick("pool list", "name", "tier"),
        "project list": pick("project list", "name", "id", "quota", "trash_seconds"),
        "trash list": pick("trash list", "name", "id", "project", "size_bytes", "deleted_at", "kept_until"),
        **{it: pick(it, "volume", "name", "size_bytes", "unix_time", "clones", "owner") for it in of_snapshots},
        "credential list": pick("credential list", "identity", "serial", "expires", "volumes", "revoked"),
    }


def keep_busy(name: str, disk: Disk) -> None:
    choices = random.Random(name)
    with contextlib.suppress(OSError):
        for turn in itertools.count():
            count = choices.choice([1, 1, 1, 3, 16, 80 if turn % 8 == 0 else 2])
            disk.write(f"{name}-{turn}", choices.randrange(disk.model.blocks - count), count)
            if turn % 3 == 0:
                disk.flush()


def cut_under_load(cluster: Cluster, writers: dict[str, Disk]) -> None:
    """The gateways die too, but their host's memory stays."""
    names = [process["name"] for process in cluster.ask("local ps") if process["role"] != "etcd"]
    busy = ["db", "clone", "write-through", "remote", "tiered"]
    load = [threading.Thread(target=keep_busy, args=(name, writers[name]), daemon=True) for name in busy]
    for thread in load:
        thread.start()
    time.sleep(0.5)
    # From here on, what servers acknowledge reaches no drive.
    faults = [Path(f"{drive}.faults") for drive in DIR.glob("drives/*.img")]
    for path in faults:
        path.write_text('{"hung": true}')
    time.sleep(0.03)
    retained = list(itertools.product(["retained-nbd", "retained-vhost-user"], [2, 1027, 3333]))
    for name, block in retained:
        writers[name].write(f"{name}-unsaved", block, 2)
    cluster.send(signal.SIGSTOP, *names)
    cluster.run("local power-cut --seed 1 --clean", *SHADOWED)
    cluster.run("local power-cut --seed 1", *(name for name in names if name not in SHADOWED))
    for thread in load:
        thread.join()
    for path in faults:
        path.unlink()
    if any(drives_holding(f"{name}-unsaved", block) for name, block in retained):
        sys.exit("a write that only the gateway should have has reached a drive")


def fill(cluster: Cluster) -> dict[str, Any]:
    cluster.run("project set default --keep-trash 0s")
    add_a_pool(cluster)
    store_layers(cluster)
    store_tenants(cluster)
    store_pools(cluster)
    store_sets(cluster)
    store_unfinished_work(cluster)
    store_credentials(cluster)
    writers = start_guests(cluster)
    cluster.run("scrub --wait")

    writers |= cut_one_server_during_moves(cluster)
    for name, disk in writers.items():
        disk.scatter(f"{name}-while-away", 2)
    cluster.snapshot("db@while-away")
    time.sleep(1)
    copies = [len(drives_holding("db-while-away", block)) for block in range(2, cluster.models["db"].blocks, 256)]
    if min(copies) < 3 or not cluster.ask("status")["groups"]["degraded"]:
        sys.exit("no witness stands in for the server that is away")

    check_the_moves(cluster)

    listings = describe(cluster)
    cut_under_load(cluster, writers)
    disks = {name: model.runs() for name, model in cluster.models.items()}
    stored = {"listings": listings, "guests": cluster.guests, "disks": disks, "put_away": cluster.put_away}
    if len(list(DIR.glob("state/*.marks"))) != 3:
        sys.exit("a manager has saved no marks")
    stored |= {"repeats": cluster.repeats, "moving": cluster.moving, "shadowed": SHADOWED, "refused": cluster.refused}
    return {"folder": str(DIR), "away": AWAY, **stored}


def save_etcd(cluster: Cluster) -> None:
    member = next(process for process in cluster.ask("local ps") if process["role"] == "etcd")
    tls = ["--cacert=etcd-tls/ca.pem", "--cert=etcd-tls/certificate.pem", "--key=etcd-tls/key.pem"]
    endpoint = f"--endpoints=https://{member['addresses'][0]}"
    subprocess.run(["etcdctl", endpoint, *tls, "snapshot", "save", "etcd.snapshot"], check=True, cwd=DIR)


def pack(manifest: dict[str, Any], into: Path) -> None:
    write_text(DIR / "manifest.json", json.dumps(manifest))
    into.mkdir(parents=True, exist_ok=True)
    options = ["--dereference", "--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
    options += [f"--exclude={pattern}" for pattern in LEFT_OUT]
    subprocess.run(["tar", "-c", "-I", "xz -9", "-f", into / "cluster.tar.xz", *options, "-C", DIR, "."], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("into", type=Path)
    arguments = parser.parse_args()
    if (arguments.into / "cluster.tar.xz").exists():
        sys.exit(f"{arguments.into} has a cluster already, and a release's bytes never change")
    # Managers ignore a gateway that seems to have started before the last one. So the host must seem
    # to have booted more recently than any machine on which the tests will run.
    if (uptime := int(time.clock_gettime(time.CLOCK_BOOTTIME))) > 2:
        clock = ["unshare", "--map-root-user", "--time", f"--boottime={1 - uptime}", "--fork"]
        os.execvp("unshare", [*clock, sys.executable, *sys.argv])

    DIR.mkdir()
    cluster = Cluster(arguments.program.resolve())
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        try:
            cluster.start(Path(memory))
            manifest = fill(cluster)
            save_etcd(cluster)
            cluster.run("local power-cut --all --seed 1")
            pack(manifest, arguments.into)
        finally:
            cluster.run("local down")
    shutil.rmtree(DIR)


if __name__ == "__main__":
    main()
