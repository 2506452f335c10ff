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
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

from disks import BLOCK, ZEROS, Disk, Model, contents

HERE = Path(__file__).resolve().parent
# Both end up in the stored bytes. Each release's cluster has an address of its own in this network, so a copy that
# dials it finds nobody, and copies of different releases can run side by side.
DIR, NETWORK = Path("/tmp/holdfast-golden"), "127.0.51"
NBD_PORT = 10809
AWAY = "server1"
A_LIFETIME = "36500d"
BACKED_UP = ["tenant@full", "tenant@increment"]
MIB = 1 << 20
LEFT_OUT = ["./logs/*", "./run/*", "./etcd/*/member", "./host/host.so", "./host/*.sh", "*.sock", "*.vblk", "*.counters"]


class Cluster:
    """A running cluster, and what its manifest will say."""

    def __init__(self, program: Path) -> None:
        self.program = program
        version = subprocess.check_output([program, "--version"], text=True)
        self.address = f"{NETWORK}.{re.findall(r'release ([0-9]+)', version)[0]}"
        self.models: dict[str, Model] = {}
        self.guests: list[dict[str, Any]] = []
        self.put_away: list[dict[str, Any]] = []
        self.repeats: list[dict[str, Any]] = []
        self.connected: list[Disk] = []

    def run(self, arguments: str, *more: str) -> str:
        command = [str(self.program), "--cluster", str(DIR / "cluster.toml"), *arguments.split(), *more]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def ask(self, arguments: str) -> Any:
        return json.loads(self.run(arguments, "--json"))

    def post_once(self, path: str, body: dict[str, Any], refusal: str) -> None:
        """A call with a token. Its repeat must be refused in these words."""
        manager = next(process for process in self.ask("local ps") if process["role"] == "manager")
        tls = ssl.create_default_context(cafile=DIR / "authority/ca.pem")
        tls.load_cert_chain(DIR / "credentials/admin-root.pem")
        url, headers = f"https://{manager['addresses'][1]}{path}", {"content-type": "application/json"}
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        direct.open(urllib.request.Request(url, json.dumps(body).encode(), headers)).close()
        self.repeats.append({"path": path, "body": body, "refusal": refusal})

    def start(self, memory: Path) -> None:
        for name in ["memory", "drives"]:
            (memory / name).mkdir(mode=0o700)
            (DIR / name).symlink_to(memory / name)
        write_text(DIR / "host/proc/sys/kernel/random/boot_id", "00000000-0000-4000-8000-000000000001\n")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", DIR / "host/host.so", HERE / "host.c"], check=True)
        # Only the first gateway listens on TCP, and only here: a copy could not know that the port is free.
        tcp = f"{self.address}:{NBD_PORT}"
        listen = f'case $4 in */gateway1.toml) set -- "$@" --nbd-plain --nbd-listen {tcp} ;; esac\n'
        write_text(DIR / "host/on-host.sh", listen + (HERE / "on-host.sh").read_text())
        self.run(
            f"local up --detach --dir {DIR} --servers-per-rack 2 --shards-per-server 2 --gateways 2 "
            "--drive-size 64M --drive-kind sim --sim-latency 2ms --set gateway.lanes=2",
            "--role-exec=gateway=sh host/on-host.sh",
            "--role-exec=server=env LD_PRELOAD=host/host.so",
            "--set=server.host-id=golden",
            *(f"--rack-address=rack{rack}={self.address}" for rack in (1, 2, 3)),
        )

    def create(self, name: str, mib: int = 16, options: str = "") -> None:
        self.run(f"volume create {name} --size {mib}M {options}")
        self.models[name] = Model(mib * MIB // BLOCK)

    def snapshot(self, *names: str) -> None:
        self.run("snapshot create", *names)
        self.models.update({name: self.models[name.split("@")[0]].copy() for name in names})

    def bring_back(self, name: str, command: str, model: Model) -> None:
        """The volume can be read only after the command."""
        self.put_away.append({"name": name, "command": command, "runs": model.runs()})

    def clone(self, snapshot: str, name: str) -> None:
        self.run(f"volume clone {snapshot} {name}")
        self.models[name] = self.models[snapshot].copy()

    @contextlib.contextmanager
    def tool(self, name: str) -> Iterator[Disk]:
        """A program that is no virtual machine, and hangs up."""
        disk = self._open(name, self.run(f"volume uri {name}"), "nbd")
        with disk.link:
            yield disk

    def guest(self, name: str, front_end: str = "nbd", gateway: str = "gateway1", incoming: bool = False) -> Disk:
        """What a gateway takes for a QEMU, which runs for as long as its folder is in host/proc."""
        uri, pid = self.run(f"volume uri {name} --gateway {gateway}"), 4_000_000 + len(self.guests)
        words = ["qemu-system-x86_64", "-drive", f"file={socket_of(uri, front_end)}", *["-incoming", "defer"] * incoming]
        started_in_ticks = int(time.clock_gettime(time.CLOCK_BOOTTIME) * 100)
        write_text(DIR / f"host/proc/{pid}/cmdline", "".join(f"{word}\0" for word in words))
        write_text(DIR / f"host/proc/{pid}/stat", f"{pid} (qemu-system-x86) S {'0 ' * 18}{started_in_ticks} 0\n")
        role = "destination" if incoming else "holder"
        self.guests.append({"pid": pid, "volume": name, "uri": uri, "front_end": front_end, "role": role})
        self.connected.append(self.dial(len(self.guests) - 1))
        self.connected[-1].call("read", 0, 1)
        return self.connected[-1]

    def dial(self, number: int) -> Disk:
        guest = self.guests[number]
        write_text(DIR / "host/caller", str(guest["pid"]))
        disk = self._open(guest["volume"], guest["uri"], guest["front_end"])
        (DIR / "host/caller").unlink()
        return disk

    def redial(self, disk: Disk) -> Disk:
        number = self.connected.index(disk)
        disk.link.close()
        self.connected[number] = self.dial(number)
        return self.connected[number]

    def was_deposed(self, disk: Disk) -> None:
        try:
            disk.call("read", 0, 1)
        except OSError:
            self.guests[self.connected.index(disk)]["role"] = "deposed"
        else:
            sys.exit("a guest that should be deposed can still read")

    def _open(self, name: str, uri: str, front_end: str) -> Disk:
        link = socket.socket(socket.AF_UNIX)
        link.connect(str(socket_of(uri, front_end)))
        export = urlsplit(uri).path[1:] if front_end == "nbd" else None
        write_through = "@" not in name and self.ask(f"volume show {name}")["cache"] == "write-through"
        return Disk(self.models[name], link, export, write_through)


def write_text(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def socket_of(uri: str, front_end: str) -> Path:
    return Path(parse_qs(urlsplit(uri).query)["socket"][0]).with_suffix(".sock" if front_end == "nbd" else ".vblk")


def drives_holding(tag: str, block: int) -> list[str]:
    return [drive.name for drive in sorted(DIR.glob("drives/*.img")) if contents(tag, block) in drive.read_bytes()]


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
    cluster.run(f"credential rotate --all --valid-for {A_LIFETIME}")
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


def describe(cluster: Cluster) -> dict[str, Any]:
    """Fields of `--json` that must never change."""

    def pick(listing: str, *keys: str) -> list[dict[str, Any]]:
        return [{key: entry[key] for key in keys} for entry in cluster.ask(listing)]

    # Any schedule takes another snapshot some day.
    of_snapshots = [f"snapshot list {name}" for name in cluster.models if "@" not in name and name != "scheduled"]
    of_tenants = ["project", "labels", "serial", "schedules", "unfinished", "backup_folders"]
    return {
        "volume list": pick(
            "volume list", "name", "id", "size_bytes", "cache", "limits", "gateway", "parents", *of_tenants
        ),
        "project list": pick("project list", "name", "id", "quota", "trash_seconds"),
        "trash list": pick("trash list", "name", "id", "project", "size_bytes", "deleted_at", "kept_until"),
        **{it: pick(it, "volume", "name", "size_bytes", "unix_time", "clones") for it in of_snapshots},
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
    busy = ["db", "clone", "write-through", "remote"]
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
    cluster.run("local power-cut --seed 1", *names)
    for thread in load:
        thread.join()
    for path in faults:
        path.unlink()
    if any(drives_holding(f"{name}-unsaved", block) for name, block in retained):
        sys.exit("a write that only the gateway should have has reached a drive")


def fill(cluster: Cluster) -> dict[str, Any]:
    cluster.run("project set default --keep-trash 0s")
    store_layers(cluster)
    store_tenants(cluster)
    store_unfinished_work(cluster)
    store_credentials(cluster)
    writers = start_guests(cluster)
    cluster.run("scrub --wait")

    cluster.run(f"local power-cut {AWAY} --seed 1")
    for name, disk in writers.items():
        disk.scatter(f"{name}-while-away", 2)
    cluster.snapshot("db@while-away")
    time.sleep(1)
    copies = [len(drives_holding("db-while-away", block)) for block in range(2, cluster.models["db"].blocks, 256)]
    if min(copies) < 3 or not cluster.ask("status")["groups"]["degraded"]:
        sys.exit("no witness stands in for the server that is away")

    listings = describe(cluster)
    cut_under_load(cluster, writers)
    disks = {name: model.runs() for name, model in cluster.models.items()}
    stored = {"listings": listings, "guests": cluster.guests, "disks": disks, "put_away": cluster.put_away}
    if len(list(DIR.glob("state/*.marks"))) != 3:
        sys.exit("a manager has saved no marks")
    return {"folder": str(DIR), "away": AWAY, "repeats": cluster.repeats, **stored}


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
