"""A throwaway cluster on this machine for a benchmark, and the means to fill and age its drives."""

import concurrent.futures
import contextlib
import json
import pathlib
import subprocess
import tempfile
import time

from commands import fio, output

ROOT = pathlib.Path(__file__).resolve().parent.parent
LARGE_WRITES = ["--rw=write", "--bs=1m", "--iodepth=8"]


def run_fio_in_batches(uris, *options):
    """Each job of fio is a process, so hundreds at once would crowd the machine."""
    for first in range(0, len(uris), 20):
        output(fio(uris[first : first + 20], *options))


def fill(uris):
    run_fio_in_batches(uris, *LARGE_WRITES)


def age(uris, size):
    """Writes `size` to each at random, which leaves few free blocks side by side."""
    scatter = ["--rw=randwrite", "--bs=4k", "--iodepth=32", "--norandommap", "--randrepeat=0"]
    run_fio_in_batches(uris, *scatter, f"--io_size={size}")


class Cluster:
    def __init__(self, holdfast, folder):
        self.holdfast, self.folder = holdfast, folder

    @classmethod
    @contextlib.contextmanager
    def up(cls, holdfast, place, *options):
        """In a new folder under `place`. The options are those of `holdfast local up`."""
        with tempfile.TemporaryDirectory(dir=place) as folder, contextlib.ExitStack() as cleanup:
            cluster = cls(holdfast, pathlib.Path(folder))
            cleanup.callback(cluster.run, "local", "down", "--discard-retained")
            output([holdfast, "local", "up", "--detach", "--dir", folder, *options])
            cleanup.callback(subprocess.run, f"cp -r {folder}/logs {place}/", shell=True)
            yield cluster

    def command(self, *words):
        return [self.holdfast, "--cluster", self.folder / "cluster.toml", *words]

    def run(self, *words):
        return output(self.command(*words))

    def ask(self, *words):
        return json.loads(self.run(*words, "--json"))

    def add_volumes(self, names, *options):
        """Returns their URIs."""
        def add(name):
            self.run("volume", "create", name, *options)
            return self.run("volume", "uri", name)

        with concurrent.futures.ThreadPoolExecutor(8) as callers:
            return list(callers.map(add, names))

    def status(self):
        # It exits with a failure when the cluster is not healthy.
        return json.loads(subprocess.run(self.command("status", "--json"), capture_output=True).stdout)

    def wait_until(self, holds):
        deadline = time.monotonic() + 300
        while not holds(self.status()):
            if time.monotonic() > deadline:
                raise SystemExit("the cluster did not settle in five minutes")
            time.sleep(0.2)
