"""The running cluster that make.py fills, and the record of what it has been given."""

import contextlib
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

from disks import BLOCK, Disk, Model, contents

HERE = Path(__file__).resolve().parent
# Both end up in the stored bytes. Each release's cluster has an address of its own in this network, so a copy that
# dials it finds nobody, and copies of different releases can run side by side.
DIR, NETWORK = Path("/tmp/holdfast-golden"), "127.0.51"
NBD_PORT = 10809
MIB = 1 << 20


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
        self.moving: dict[str, str] = {}
        self.refused: dict[str, str] = {}

    def command(self, arguments: str, *more: str) -> list[str]:
        return [str(self.program), "--cluster", str(DIR / "cluster.toml"), *arguments.split(), *more]

    def run(self, arguments: str, *more: str) -> str:
        return subprocess.run(self.command(arguments, *more), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def ask(self, arguments: str) -> Any:
        return json.loads(self.run(arguments, "--json"))

    def send(self, number: int, *names: str) -> None:
        for process in self.ask("local ps"):
            if process["name"] in names and process["pid"]:
                os.kill(process["pid"], number)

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


def wait_until(what: str, is_so: Callable[[], Any]) -> None:
    deadline = time.monotonic() + 60
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit(f"waited in vain for {what}")
        time.sleep(0.005)


def drives_holding(tag: str, block: int) -> list[str]:
    return [drive.name for drive in sorted(DIR.glob("drives/*.img")) if contents(tag, block) in drive.read_bytes()]
