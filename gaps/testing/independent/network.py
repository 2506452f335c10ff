"""A network namespace for each rack, on one bridge, so that any rack can stop hearing any other."""

import os
import subprocess
import sys
from contextlib import contextmanager

HOST = "host"  # The hypervisor and the operator, who are in no rack.


def ip(command):
    subprocess.run(["ip", *command.split()], check=True)


def unshare():
    """Starts the check again with a private network and mounts. Returns whether it has them."""
    if os.environ.get("UNSHARED"):
        ip("link set lo up")
        return True
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        return False
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"UNSHARED": "1"})


class Network:
    """Call `unshare` first, since the bridge is made in the caller's namespace."""

    def __init__(self, racks):
        self.spaces = {f"rack{n}": f"check-{os.getpid()}-{n}" for n in range(1, racks + 1)}
        self.addresses = {place: f"198.18.0.{n}" for n, place in enumerate([HOST, *self.spaces], 1)}
        ip("link add hub address 02:00:00:00:00:01 up type bridge")
        ip(f"address add {self.addresses[HOST]}/24 dev hub")
        for rack, space in self.spaces.items():
            ip(f"netns add {space}")
            ip(f"link add {rack} up master hub type veth peer name uplink netns {space}")
            ip(f"-n {space} address add {self.addresses[rack]}/24 dev uplink")
            ip(f"-n {space} link set uplink up")
            ip(f"-n {space} link set lo up")

    def options(self):
        addresses = [f"--rack-address={rack}={self.addresses[rack]}" for rack in self.spaces]
        return addresses + [f"--rack-exec={rack}=ip netns exec {space}" for rack, space in self.spaces.items()]

    @contextmanager
    def losing(self, links):
        """For each (sender, receiver), packets vanish without a word: they go to an address that nobody has."""
        for sender, receiver in links:
            self._neighbour("replace", sender, receiver, "lladdr 02:00:00:00:00:ff")
        try:
            yield
        finally:
            for sender, receiver in links:
                self._neighbour("delete", sender, receiver)

    def inside(self, rack):
        """The words that run a command in that rack."""
        return ["ip", "netns", "exec", self.spaces[rack]]

    def _neighbour(self, verb, sender, receiver, rest=""):
        space, device = ("", "hub") if sender == HOST else (f"-n {self.spaces[sender]}", "uplink")
        ip(f"{space} neighbour {verb} {self.addresses[receiver]} dev {device} {rest}")

    def remove(self):
        for space in self.spaces.values():
            ip(f"netns delete {space}")
