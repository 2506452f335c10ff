"""Three hosts and a Holdfast cluster on one machine. A host is a root, a name, and a view of one gateway's sockets."""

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
        self._started: dict[str, subprocess.Popen[bytes]] = {}

    def make(self) -> None:
        upper, work = STATE / f"{self.name}.upper", STATE / f"{self.name}.work"
        for folder in (self.root, upper, work):
            folder.mkdir()
        layers = f"lowerdir={INSTALLED / 'root'},upperdir={upper},workdir={work}"
        run("mount", "-t", "overlay", "-o", layers, "overlay", self.root)
        self._mount("/proc", "-t", "proc", "proc")
        self._mount("/sys", "-t", "sysfs", "-o", "ro", "sysfs")
        self._mount("/dev", "-t", "tmpfs", "-o", "mode=755", "dev")
        run("cp", "-a", *(f"/dev/{it}" for it in ("null", "zero", "full", "random", "urandom", "tty")), self.root / "dev")
        self._mount("/dev/pts", "-t", "devpts", "-o", "ptmxmode=666", "devpts")
        self._mount("/dev/shm", "-t", "tmpfs", "shm")
        for link, target in {"ptmx": "pts/ptmx", "fd": "/proc/self/fd", "stdin": "fd/0"}.items():
            (self.root / "dev" / link).symlink_to(target)
        for shared in (VENV, HERE, CLUSTER / self.gateway, STATE / "instances"):
            self._mount(str(shared), "--bind", shared)
        shutil.copytree(VENV / "etc", self.root / "etc", dirs_exist_ok=True)
        shutil.copy(HOLDFAST, self.root / "usr/bin/holdfast")
        self.write("/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"{it.address} {it.name}\n" for it in HOSTS))

    def _mount(self, place: str, *source: str | Path) -> None:
        run("mount", "--mkdir", *source, self.path(place))

    def path(self, inside: str) -> Path:
        return self.root / inside.lstrip("/")

    def write(self, inside: str, text: str, mode: int = 0o644) -> None:
        self.path(inside).parent.mkdir(parents=True, exist_ok=True)
        self.path(inside).write_text(text)
        self.path(inside).chmod(mode)

    def command(self, line: str) -> list[str]:
        environment = ["env", "-i", f"PATH={VENV}/bin:/usr/sbin:/usr/bin", "HOME=/root", "LANG=C.UTF-8"]
        inside = ["sh", "-c", f"hostname {self.name} && exec {line}"]
        return ["unshare", "--uts", "chroot", str(self.root), *environment, *inside]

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


CONTROLLER = Host("controller", "127.0.0.10", "gateway1")
COMPUTES = [Host("hv1", "127.0.0.11", "gateway2"), Host("hv2", "127.0.0.12", "gateway3")]
HOSTS = [CONTROLLER, *COMPUTES]
