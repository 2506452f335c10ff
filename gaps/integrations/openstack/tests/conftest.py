"""A real local cluster."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest


class Cluster:
    def __init__(self, folder):
        self.folder = folder

    def run(self, line):
        command = ["holdfast", "--cluster", self.folder / "cluster.toml", *line.split()]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def ask(self, line):
        return json.loads(self.run(f"{line} --json"))

    def show(self, volume):
        return self.ask(f"volume show {volume.name}")

    def kill(self, name):
        """Unlike a power cut, this leaves a gateway's retained writes."""
        os.kill(next(it["pid"] for it in self.ask("local ps") if it["name"] == name), signal.SIGKILL)

    def print_logs(self) -> None:
        for log in sorted(self.folder.glob("logs/*")):
            print(f"--- the end of {log}", *log.read_text(errors="replace").splitlines()[-25:], sep="\n")

    def managers(self):
        return [it["http"] for it in tomllib.loads((self.folder / "cluster.toml").read_text())["managers"]]


@pytest.fixture(scope="session")
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """Its folder is kept if it does not start, or if any test fails."""
    folder, passed = Path(tempfile.mkdtemp(prefix="holdfast-")), False
    cluster = Cluster(folder)
    # Other work may be flooding the disk.
    with tempfile.TemporaryDirectory(prefix="holdfast-etcd-", dir="/dev/shm") as etcd:
        (folder / "etcd").symlink_to(etcd)
        try:
            cluster.run(f"local up --dir {folder} --detach --gateways 3 --drives-per-server 1 --drive-kind sim")
            cluster.run("project create openstack")
            cluster.run("credential issue project cinder --project openstack")
            yield cluster
            passed = not request.session.testsfailed
        finally:
            if not passed:
                cluster.print_logs()
            cluster.run("local down --discard-retained")
    if passed:
        shutil.rmtree(folder)
