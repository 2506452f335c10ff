"""A local cluster, handled only through the `holdfast` command, signals and its files."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

PATIENCE = 120  # Seconds to wait for anything that should happen by itself.


class Stuck(Exception):
    """The cluster has not done what its documents say that it does."""


def wait_until(condition, what, seconds=PATIENCE):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {seconds} s for {what}")
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder, options, sync_methods):
        self.folder = Path(folder) / "cluster"
        self.diary = open(Path(folder) / "diary.log", "a", buffering=1)
        self.sync_methods = sync_methods
        options = [*options, f"--set=server.sync-method={sync_methods[0]}"]
        self.must("local", "up", "--dir", self.folder, "--drive-kind", "sim", "--detach", *options)
        self.layout = {process["name"]: process for process in self.json("local", "ps")}
        self.racks = sorted({self.layout[name]["rack"] for name in self.named("server")})

    def note(self, text):
        print(f"{time.monotonic():.3f} {text}", file=self.diary)

    def spawn(self, *words):
        command = ["holdfast", *map(str, words)]
        environment = {**os.environ, "HOLDFAST_CLUSTER": str(self.folder / "cluster.toml")}
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        return subprocess.Popen(command, env=environment, text=True, **pipes)

    def run(self, *words):
        start, process = time.monotonic(), self.spawn(*words)
        try:
            out, err = process.communicate(timeout=2 * PATIENCE)
        except subprocess.TimeoutExpired:
            process.kill()
            out, err = "", "it never returned"
        if "--json" not in words or process.returncode:
            command = " ".join(map(str, words))
            self.note(f"(from {start:.3f}) {command} -> {process.returncode} {(out + err).strip()}")
        return subprocess.CompletedProcess(words, process.returncode, out, err)

    def must(self, *words):
        result = self.run(*words)
        if result.returncode:
            raise Stuck(f"{' '.join(map(str, words))} failed: {result.stderr.strip()}")
        return result.stdout

    def insist(self, *words, done=()):
        """Repeats a command until it succeeds, or a repeat fails with one of the phrases `done`."""
        deadline, repeated = time.monotonic() + 3 * PATIENCE, False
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

    def named(self, role, rack=None):
        return [n for n, p in self.layout.items() if p["role"] == role and rack in (None, p["rack"])]

    def drives(self, server):
        return self.layout[server]["drives"]

    def pids(self):
        return {process["name"]: process["pid"] for process in self.json("local", "ps")}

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

    def start(self, *names):
        """Its status is ignored, because it also reports whether the cluster then serves."""
        self._draw_sync_method()
        self.run("local", "start", *names)

    def _draw_sync_method(self):
        """`local start` takes its settings from layout.json. Servers that are running keep their method."""
        layout, new = self.folder / "layout.json", self.folder / "layout.new"
        method = random.choice(self.sync_methods)
        new.write_text(re.sub(r'("server.sync-method": )"\w+"', rf'\1"{method}"', layout.read_text()))
        new.replace(layout)

    def copy(self, source, target):
        self.note(f"copy {source} to {target}")
        self.erase(target)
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
        return [text[text.index("panicked") :][:400] for text in self.logs() if "panicked" in text]
