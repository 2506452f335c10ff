"""One machine's processes and drives. It signals only processes that it has started itself."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from .plan import MANAGERS, Plan

ETCD_TUNING = ["--heartbeat-interval=20", "--election-timeout=150", "--pre-vote=true", "--logger=zap",
               "--log-level=warn", f"--quota-backend-bytes={8 << 30}"]
SERVER_PORTS, METRICS_PORTS, BARE_PORTS = 7400, 9400, 10400

Item = TypeVar("Item")
Outcome = TypeVar("Outcome")


def each(act: Callable[[Item], Outcome], items: Iterable[Item], at_once: int = 64) -> list[Outcome]:
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(act, items))


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Machine:
    def __init__(self, programs: tuple[Path, Path], secrets: Path, plan: Plan, folder: Path, index: int) -> None:
        """The programs are holdfast and etcd."""
        (self.program, self.etcd), self.secrets, self.index = programs, secrets, index
        self.plan, self.dir = plan, folder.absolute()
        if index not in range(len(self.plan.hosts)):
            sys.exit(f"--index must be from 0 to {len(self.plan.hosts) - 1}")
        self.servers = self.plan.share(self.plan.servers, index)
        self.gateways = self.plan.share(self.plan.gateways, index)

    def holdfast(self, *words: object) -> list[str]:
        return [str(it) for it in (self.program, "--cluster", self.dir / "cluster.toml", *words)]

    def ask(self, *words: object) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(self.holdfast(*words), capture_output=True, text=True, check=False)

    def insist(self, *words: object, unless: str = "\0", tries: int = 20) -> None:
        """`unless` is in the error that says that an earlier try worked."""
        for _ in range(tries):
            outcome = self.ask(*words)
            if outcome.returncode == 0 or unless in outcome.stderr:
                return
            time.sleep(1)
        raise RuntimeError(f"{words}: {outcome.stderr[-500:]}")

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.ask("status", "--json").stdout or "{}"))

    def start(self, name: str, command: list[str]) -> None:
        with open(self.dir / f"{name}.log", "a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.dir / f"{name}.process").write_text(json.dumps({"command": command, "pid": process.pid}))

    def pid_of(self, name: str) -> int | None:
        """None unless it is running. A zombie has no command line."""
        try:
            record = json.loads((self.dir / f"{name}.process").read_text())
            running = Path(f"/proc/{record['pid']}/cmdline").read_text().split("\0")[:-1]
        except OSError:
            return None
        return int(record["pid"]) if running == record["command"] else None

    def names(self) -> list[str]:
        return [record.stem for record in self.dir.glob("*.process")]

    def signal(self, names: list[str], what: signal.Signals) -> None:
        for pid in filter(None, map(self.pid_of, names)):
            os.kill(pid, what)

    def kill(self, names: list[str]) -> None:
        self.signal(names, signal.SIGKILL)
        while any(map(self.pid_of, names)):
            time.sleep(0.01)

    def drive(self, server: int, number: int) -> Path:
        return self.dir / f"s{server}-drive{number:02}"

    def drives(self, server: int) -> list[Path]:
        return sorted(self.dir.glob(f"s{server}-drive??"))

    def uri(self, gateway: int, volume: str) -> str:
        return f"nbd+unix:///g{gateway}-{volume}?socket={self.dir}/g{gateway}/g{gateway}-{volume}.sock"

    def metrics_address(self, gateway: int) -> str:
        host, before = self.plan.seat(gateway)
        return f"{socket.gethostbyname(host)}:{METRICS_PORTS + before}"

    def up(self, at: float) -> None:
        """The servers of all machines start together, so that groups are founded only once."""
        shutil.copytree(self.secrets, self.dir)
        if self.index < MANAGERS:
            self.start_control_plane()
        each(self.make_drive, [(server, number) for server in self.servers for number in range(self.plan.drives)], 8)
        sleep_until(at)
        each(self.start_server, self.servers)
        each(self.start_gateway, self.gateways)

    def make_drive(self, place: tuple[int, int]) -> None:
        with open(self.drive(*place), "w") as file:
            file.truncate(self.plan.drive_mib << 20)
        self.insist("drive", "format", self.drive(*place), *self.plan.pool_options(place[0]), tries=1)

    def start_gateway(self, gateway: int) -> None:
        name = f"g{gateway}"
        self.start(name, self.holdfast(
            "gateway", "--name", name, "--socket-dir", self.dir / name, "--lanes=1", "--poll", self.plan.poll,
            "--retain-dir", self.dir / f"{name}-retained", "--metrics-listen", self.metrics_address(gateway)))

    def start_control_plane(self) -> None:
        addresses = [socket.gethostbyname(it) for it in self.plan.hosts[:MANAGERS]]
        own, tls = addresses[self.index], self.dir / "etcd-tls"
        everyone = ",".join(f"e{n}=https://{it}:2380" for n, it in enumerate(addresses))
        etcd = [str(self.etcd), *ETCD_TUNING, f"--name=e{self.index}", f"--data-dir={self.dir}/etcd",
                f"--listen-client-urls=https://{own}:2379", f"--advertise-client-urls=https://{own}:2379",
                f"--listen-peer-urls=https://{own}:2380", f"--initial-cluster={everyone}",
                f"--initial-advertise-peer-urls=https://{own}:2380"]
        for side in ("--", "--peer-"):
            etcd += [f"{side}client-cert-auth", f"{side}trusted-ca-file={tls}/ca.pem",
                     f"{side}cert-file={tls}/certificate.pem", f"{side}key-file={tls}/key.pem"]
        self.start("etcd", etcd)
        self.start("manager", self.holdfast("manager", "--index", self.index))

    def start_server(self, server: int) -> None:
        plan = self.plan
        host, before = plan.seat(server)
        self.start(f"s{server}", self.holdfast(
            "server", "--name", f"s{server}", "--rack", f"rack{plan.rack_of(server)}",
            "--listen", f"{socket.gethostbyname(host)}:{SERVER_PORTS + before * plan.shards}",
            "--drive-kind=sim", "--sim-latency", plan.flush, "--shards", plan.shards, "--poll", plan.poll,
            *(f"--drive={drive}" for drive in self.drives(server))))

    def make_volumes(self, callers: int) -> None:
        """Each gateway also gets one for `holdfast verify`."""
        def make(volume: tuple[int, int]) -> None:
            gateway, number = volume
            name = f"g{gateway}-{number if number >= 0 else 'verified'}"
            size = f"{50 + (gateway + number * 7919) % 451}G"
            self.insist("volume", "create", name, "--size", size, "--hypervisor", f"g{gateway}",
                        *self.plan.pool_options(gateway), unless="exists")
            self.insist("volume", "attach", name, "--gateway", f"g{gateway}")

        each(make, [(it, number) for it in self.gateways for number in range(-1, self.plan.volumes_of(it))], callers)

    def down(self) -> None:
        self.kill(self.names())
        shutil.rmtree(self.dir, ignore_errors=True)
