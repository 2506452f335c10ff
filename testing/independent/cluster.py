"""A local cluster, handled only through the `holdfast` command, signals and its files."""

import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

PATIENCE = int(os.environ.get("PATIENCE", 120))  # Seconds to wait for anything that should happen by itself.
QUICKLY = ["--timeout", "10s"]
EXISTS, GONE = ["already"], ["there is no volume named", "there is no snapshot", "has no snapshot"]

# `local up` gives all gateways the same settings, and only the first is to listen on TCP.
GATEWAY_WRAPPER = """case "$*" in *gateway1.toml*) set -- "$@" --nbd-listen %s:%d ;; esac; exec "$@" """
# Runs a server as on a machine that has just booted. %s is a folder for the boot ids.
BOOT_WRAPPER = """id=$(mktemp %s/boot-id.XXXXXX) && cat /proc/sys/kernel/random/uuid >"$id" &&
exec unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' "$id" "$@" """


class Stuck(Exception):
    """The cluster has not done what its documents say that it does."""


def wait_until(condition, what, seconds=PATIENCE):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {seconds} s for {what}")
        time.sleep(0.05)


def tls_context(*credential):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if credential:
        context.load_cert_chain(*credential)
    return context


class Cluster:
    def __init__(self, folder, options, sync_methods, drive_kind, boots=False):
        self.folder = Path(folder) / "cluster"
        self.has_real_drives = drive_kind != "sim"
        self.cut_options = ["--clean"] * ("cleanly" in options)
        self.diary = open(Path(folder) / "diary.log", "a", buffering=1)
        self.last_words = []  # Of commands that panicked.
        self.sync_methods, self._editing, self.wants_health = sync_methods, threading.Lock(), False
        self.environment = {**os.environ, "HOLDFAST_CLUSTER": str(self.folder / "cluster.toml")}
        # An address of its own, since other checks may be running. All of 127/8 is loopback.
        self.nbd_address = ".".join(map(str, [127, *(os.getpid() + (1 << 23)).to_bytes(3, "big")])), 10809
        wrapper = Path(folder) / "gateway.sh"
        wrapper.write_text(GATEWAY_WRAPPER % self.nbd_address)
        options = [*options, f"--set=server.sync-method={sync_methods[0]}", f"--role-exec=gateway=sh {wrapper}"]
        if boots:
            (Path(folder) / "boot.sh").write_text(BOOT_WRAPPER % folder)
            options.append(f"--role-exec=server=sh {folder}/boot.sh")
        # etcd's data is in memory, because other work may be flooding the disk. No fault takes the kernel's cache.
        self.etcd = Path(tempfile.mkdtemp(prefix="holdfast-etcd-", dir="/dev/shm")) / "etcd"
        self.etcd.mkdir()
        self.folder.mkdir()
        (self.folder / "etcd").symlink_to(self.etcd)
        self.must("local", "up", "--dir", self.folder, "--drive-kind", drive_kind, "--detach", *options)
        self.read_layout()

    def move_etcd_to_disk(self) -> None:
        """Once it has stopped."""
        (self.folder / "etcd").unlink()
        self.copy(self.etcd, self.folder / "etcd")
        shutil.rmtree(self.etcd.parent)

    def read_layout(self):
        self.layout = {process["name"]: process for process in self.json("local", "ps")}
        self.racks = sorted({self.layout[name]["rack"] for name in self.named("server")})

    def nbd_tls(self, client):
        """For the credential `nbd-client-CLIENT`. The gateway is not what is being authenticated here."""
        folder = self.folder / "credentials" / f"nbd-client-{client}"
        return tls_context(folder / "client-cert.pem", folder / "client-key.pem")

    def note(self, text):
        print(f"{time.monotonic():.3f} {text}", file=self.diary)

    def spawn(self, *words, through=(), **pipes):
        command = [*through, "holdfast", *map(str, words)]
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE) | pipes
        return subprocess.Popen(command, env=self.environment, text=True, **pipes)

    def run(self, *words, through=()):
        self.wants_health |= words[:2] == ("wait", "healthy")
        start, process = time.monotonic(), self.spawn(*words, through=through)
        try:
            out, err = process.communicate(timeout=2 * PATIENCE)
        except subprocess.TimeoutExpired:
            process.kill()
            out, err = "", "it never returned"
        if "panicked" in err:
            self.last_words.append(err)
        if "--json" not in words or process.returncode:
            command = " ".join(map(str, words))
            self.note(f"(from {start:.3f}) {command} -> {process.returncode} {(out + err).strip()}")
        return subprocess.CompletedProcess(words, process.returncode, out, err)

    def must(self, *words):
        result = self.run(*words)
        if result.returncode:
            raise Stuck(f"{' '.join(map(str, words))} failed: {result.stderr.strip()}")
        return result.stdout

    def insist(self, *words, done=(), repeated=False):
        """Repeats a command until it succeeds, or a repeat fails with one of the phrases `done`."""
        deadline = time.monotonic() + 3 * PATIENCE
        while True:
            result = self.run(*words)
            if not result.returncode or (repeated and any(text in result.stderr for text in done)):
                return result
            if time.monotonic() > deadline:
                raise Stuck(f"{' '.join(map(str, words))} keeps failing: {result.stderr.strip()}")
            repeated = True
            time.sleep(0.5)

    def json(self, *words):
        return json.loads(self.insist(*words, "--json").stdout)

    def ask(self, manager, method, path, body=None, credential="admin-root", token=None):
        """Calls one manager's API. Returns the HTTP status, or 0 if there was no answer, and the body."""
        context = tls_context(*[self.folder / "credentials" / f"{credential}.pem"] if credential else [])
        connection = http.client.HTTPSConnection(self.layout[manager]["addresses"][1], context=context, timeout=20)
        headers = {"content-type": "application/json"} | ({"authorization": f"Bearer {token}"} if token else {})
        with suppress(OSError, http.client.HTTPException), closing(connection):
            connection.request(method, path, body and json.dumps(body), headers)
            answer = connection.getresponse()
            return answer.status, answer.read()
        return 0, b""

    def named(self, role, rack=None):
        return [n for n, p in self.layout.items() if p["role"] == role and rack in (None, p["rack"])]

    def drives(self, server):
        return self.layout[server]["drives"]

    def pids(self):
        return {process["name"]: process["pid"] for process in self.json("local", "ps")}

    def peak_memory(self):
        """In bytes, for each of Holdfast's processes that is running."""
        peaks = {}
        for name, pid in self.pids().items():
            with suppress(OSError):
                for kib in re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
                    peaks[name] = int(kib) << 10
        return {name: peak for name, peak in peaks.items() if name not in self.named("etcd")}

    def signal(self, number, *names):
        pids = self.pids()
        for name in names:
            try:
                if pids[name]:
                    os.kill(pids[name], number)
            except ProcessLookupError:
                pass
        self.note(f"{number.name} {' '.join(names)}")

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        wait_until(lambda: not any(map(self.pids().get, names)), f"{names} to die")

    def power_cut(self, what, seed):
        """Nothing can take a real drive's cache away, so there the processes are only killed."""
        if not self.has_real_drives:
            result = self.run("local", "power-cut", *what, "--seed", seed, *self.cut_options)
            if result.returncode:
                raise Stuck(f"the cut of {what} failed: {result.stderr.strip()}")
            return
        in_rack = [name for name, process in self.layout.items() if process["rack"] == what[-1]]
        self.kill(*{"--all": self.layout, "--servers": self.named("server"), "--rack": in_rack}.get(what[0], what))

    def start(self, *names):
        """Its status is ignored, because it also reports whether the cluster then serves."""
        self.set("server.sync-method", random.choice(self.sync_methods))
        self.run("local", "start", *names)

    def set(self, setting, value):
        """`local start` takes its settings from layout.json. Processes that are running keep theirs."""
        layout, new = self.folder / "layout.json", self.folder / "layout.new"
        with self._editing:
            new.write_text(re.sub(rf'("{setting}": )"\w+"', rf'\1"{value}"', layout.read_text()))
            new.replace(layout)

    def status(self):
        return self.json("status")

    def wait_healthy(self):
        self.must("wait", "healthy", "--timeout", f"{PATIENCE}s")

    def copy(self, source, target):
        self.note(f"copy {source} to {target}")
        # A drive that goes back stays the same file, or it would be a duplicate.
        self.erase(f"{target}.cache" if Path(target).is_file() else target)
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)

    def erase(self, path):
        self.note(f"erase {path}")
        for file in (Path(path), Path(f"{path}.cache")):
            shutil.rmtree(file) if file.is_dir() else file.unlink(missing_ok=True)

    def logs(self):
        return (Path(process["log"]).read_text(errors="replace") for process in self.layout.values())

    def count_in_logs(self, pattern):
        return Counter(found for text in self.logs() for found in re.findall(pattern, text))

    def panics(self):
        return [text[text.index("panicked") :][:400] for text in [*self.logs(), *self.last_words] if "panicked" in text]
