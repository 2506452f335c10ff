"""Three hosts and a Holdfast cluster on one machine.

A host is a root, a name, a network namespace, and a view of one gateway's sockets. The controller shares its network
with this process and with all of Holdfast's. Nothing joins them to the machine's own network.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

HERE = Path(__file__).resolve().parent
INSTALLED, HOLDFAST = Path(os.environ["OPENSTACK_DIR"]), os.environ["HOLDFAST"]
VENV, LOGS = INSTALLED / "venv", INSTALLED / "logs"
# A file system in memory is mounted here, which only these namespaces see.
STATE = Path("/mnt")
CLUSTER = STATE / "cluster"
BEGAN = time.monotonic()

T = TypeVar("T")


def say(news: str) -> None:
    print(f"{time.monotonic() - BEGAN:5.0f} s  {news}", flush=True)


def run(*words: str | Path) -> str:
    done = subprocess.run(words, capture_output=True, text=True, check=False, stdin=subprocess.DEVNULL)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, words))} failed:\n{done.stdout[-3000:]}{done.stderr[-3000:]}")
    return done.stdout.strip()


def eventually(what: str, look: Callable[[], T | None], seconds: float = 300) -> T:
    deadline = time.monotonic() + seconds
    while not (found := look()):
        for host in HOSTS:
            host.expect_running()
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}; the logs are in {LOGS}")
        time.sleep(0.5)
    return found


def holdfast(line: str) -> str:
    return run(HOLDFAST, "--cluster", CLUSTER / "cluster.toml", *line.split())


def ask_holdfast(line: str) -> Any:
    return json.loads(holdfast(f"{line} --json"))


class Host:
    def __init__(self, name: str, address: str, gateway: str) -> None:
        self.name, self.address, self.gateway, self.root = name, address, gateway, STATE / name
        self._network = STATE / f"{name}.network"
        self._started: dict[str, subprocess.Popen[bytes]] = {}

    def make(self) -> None:
        upper, work = STATE / f"{self.name}.upper", STATE / f"{self.name}.work"
        for folder in (self.root, upper, work):
            folder.mkdir()
        layers = f"lowerdir={INSTALLED / 'root'},upperdir={upper},workdir={work}"
        run("mount", "-t", "overlay", "-o", layers, "overlay", self.root)
        self._mount("/proc", "-t", "proc", "proc")
        self._connect()
        self.run("mount -t sysfs -o ro sysfs /sys")
        self._mount("/dev", "-t", "tmpfs", "-o", "mode=755", "dev")
        run(
            "cp",
            "-a",
            *(f"/dev/{it}" for it in ("null", "zero", "full", "random", "urandom", "tty")),
            self.root / "dev",
        )
        self._mount("/dev/pts", "-t", "devpts", "-o", "ptmxmode=666", "devpts")
        self._mount("/dev/shm", "-t", "tmpfs", "shm")
        (self.root / "dev/net").mkdir()
        run("cp", "-a", "/dev/net/tun", self.root / "dev/net")
        for link, target in {"ptmx": "pts/ptmx", "fd": "/proc/self/fd", "stdin": "fd/0"}.items():
            (self.root / "dev" / link).symlink_to(target)
        for shared in (VENV, HERE, STATE / "instances"):
            self.share(shared)
        shutil.copytree(VENV / "etc", self.root / "etc", dirs_exist_ok=True)
        shutil.copy(HOLDFAST, self.root / "usr/bin/holdfast")
        self.write("/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"{it.address} {it.name}\n" for it in HOSTS))

    def _connect(self) -> None:
        """The controller must be made first."""
        self._network.touch()
        if self is CONTROLLER:
            run("mount", "--bind", "/proc/self/ns/net", self._network)
        else:
            run("unshare", f"--net={self._network}", "true")
        mac = f"02:00:00:00:00:{HOSTS.index(self):02}"
        for line in (
            "link set lo up",
            f"link add lan up address {mac} type bridge",
            f"address add {self.address}/16 dev lan",
        ):
            self.run(f"ip {line}")
        if self is not CONTROLLER:
            self.run(f"ip link add uplink up master lan type veth peer name {self.name} netns {os.getpid()}")
            run("ip", "link", "set", self.name, "up", "master", "lan")

    def _mount(self, place: str, *source: str | Path) -> None:
        run("mount", "--mkdir", *source, self.path(place))

    def share(self, folder: Path) -> None:
        self._mount(str(folder), "--bind", folder)

    def path(self, inside: str) -> Path:
        return self.root / inside.lstrip("/")

    def write(self, inside: str, text: str, mode: int = 0o644) -> None:
        self.path(inside).parent.mkdir(parents=True, exist_ok=True)
        self.path(inside).write_text(text)
        self.path(inside).chmod(mode)

    def command(self, line: str) -> list[str]:
        environment = ["env", "-i", f"PATH={VENV}/bin:/usr/sbin:/usr/bin", "HOME=/root", "LANG=C.UTF-8"]
        inside = ["sh", "-c", f"hostname {self.name} && exec {line}"]
        return [
            "nsenter",
            f"--net={self._network}",
            "unshare",
            "--uts",
            "chroot",
            str(self.root),
            *environment,
            *inside,
        ]

    def run(self, line: str) -> str:
        return run(*self.command(line))

    def start(self, name: str, line: str) -> None:
        with (LOGS / f"{self.name}-{name}.log").open("a") as log:
            self._started[name] = subprocess.Popen(self.command(line), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def expect_running(self) -> None:
        for name, process in list(self._started.items()):
            if process.poll() is not None:
                raise RuntimeError(f"{name} has ended; see {LOGS}/{self.name}-{name}.log")

    def cut_power(self) -> None:
        """Its gateway loses the writes that it retains."""
        holdfast(f"local power-cut {self.gateway}")
        while self._started:
            _, process = self._started.popitem()
            process.kill()
            process.wait()
        for file in self.path("/run/libvirt/qemu").glob("instance*.pid"):
            os.kill(int(file.read_text()), signal.SIGKILL)
        shutil.rmtree(self.path("/run/libvirt"))


CONTROLLER = Host("controller", "10.99.0.10", "gateway1")
COMPUTES = [Host("hv1", "10.99.0.11", "gateway2"), Host("hv2", "10.99.0.12", "gateway3")]
HOSTS = [CONTROLLER, *COMPUTES]
