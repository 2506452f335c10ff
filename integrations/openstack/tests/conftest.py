"""A real local cluster."""

import json
import os
import signal
import subprocess
import tempfile
import tomllib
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

    def managers(self):
        return [it["http"] for it in tomllib.loads((self.folder / "cluster.toml").read_text())["managers"]]


@pytest.fixture(scope="session")
def cluster():
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        try:
            cluster.run(f"local up --dir {folder} --detach --gateways 3 --drives-per-server 1 --drive-kind sim")
            cluster.run("project create openstack")
            cluster.run("credential issue project cinder --project openstack")
            yield cluster
        finally:
            cluster.run("local down --discard-retained")
