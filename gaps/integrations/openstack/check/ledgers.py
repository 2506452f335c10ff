"""A guest that Nova booted keeps every saved write. guest/ledger.rs is the other end.

Invariant: the guest itself reads its data back. What it was told is saved is recorded on its console, off the volumes.
"""

import re
import time
from collections.abc import Callable
from typing import Any

from . import stack
from .hosts import COMPUTES, STATE, Host, ask_holdfast, eventually, holdfast, say

GIB = 1 << 30


class Guest:
    """It boots from one volume, and has a limited and an encrypted one besides. It writes to all three all the time."""

    def __init__(self, cloud: Any, flavor: str) -> None:
        self.cloud, self.flavor = cloud, flavor
        kinds = [
            {"image_id": cloud.image.find_image("ledger").id},
            {"volume_type": "limited"},
            {"volume_type": "encrypted"},
        ]
        self.volumes = [cloud.block_storage.create_volume(size=1, **it).id for it in kinds]
        self.await_volumes("available")
        disks = [
            {"uuid": it, "source_type": "volume", "destination_type": "volume", "boot_index": -1 if index else 0}
            for index, it in enumerate(self.volumes)
        ]
        self.id = cloud.compute.create_server(
            name=flavor,
            flavor_id=cloud.compute.find_flavor(flavor).id,
            networks="none",
            block_device_mapping=disks,
            host=COMPUTES[0].name,
        ).id
        self.await_host(COMPUTES[0])

    def await_volumes(self, status: str) -> None:
        def are_all() -> bool:
            found = {self.cloud.block_storage.get_volume(it).status for it in self.volumes}
            assert not any("error" in it for it in found), found
            return found == {status}

        eventually(f"the volumes to be {status}", are_all)

    def await_host(self, host: Host, status: str = "ACTIVE") -> None:
        def is_there() -> bool:
            server = self.cloud.compute.get_server(self.id)
            assert server.status != "ERROR", server.fault
            return (server.status, server.task_state, server.compute_host) == (status, None, host.name)

        def attachments() -> list[tuple[str, str]]:
            shown = [ask_holdfast(f"volume show volume-{it}") for it in self.volumes]
            return [(it["gateway"], it["state"]) for each in shown for it in each["attachments"] + each["deposed"]]

        eventually(f"{self.flavor} to be {status} on {host.name}", is_there)
        eventually("its volumes to follow it", lambda: attachments() == [(host.gateway, "active")] * len(self.volumes))

    def last(self, word: str) -> list[int]:
        """For each disk, the last number that the guest has said with this word, or 0."""
        console = (STATE / "instances" / self.id / "console.log").read_text(errors="replace")
        assert " failed " not in console and "I/O error" not in console, console[-2000:]
        said = {serial: int(number) for serial, number in re.findall(rf"ledger (\S+) {word} (\d+) \.", console)}
        return [said.get(it[:20], 0) for it in self.volumes]

    def await_more(self, word: str, than: list[int]) -> None:
        eventually(f"{self.flavor} to say '{word}'", lambda: all(map(int.__gt__, self.last(word), than)))

    def await_check(self) -> None:
        """It saves more, and then reads back all that it has ever been told is saved."""
        self.await_more("saved", self.last("saved"))
        self.await_more("checked", self.last("saved"))

    def expect_disks(self, host: Host) -> None:
        xml = host.run(f"virsh dumpxml {self.id}")
        over_nbd = 1 if self.flavor == "vhost-user" else 3
        for setting in ("cache='none' error_policy='stop' rerror_policy='stop'", "<reconnect delay='86400'/>"):
            assert xml.count(setting) == over_nbd, xml
        assert (xml.count("<disk type='vhostuser'"), xml.count("<encryption format='luks'")) == (3 - over_nbd, 1), xml


class Story:
    def __init__(self) -> None:
        self.cloud = stack.connect()
        self.guests = stack.side_by_side(lambda it: Guest(self.cloud, it), ["small", "vhost-user"])
        self.here, self.other = COMPUTES

    def each(self, act: Callable[[Guest], object]) -> None:
        stack.side_by_side(act, self.guests)

    def survived(self, what: str) -> None:
        self.each(lambda it: it.await_host(self.here))
        self.each(Guest.await_check)
        self.each(lambda it: it.expect_disks(self.here))
        say(f"After {what}, the guests' disks are right up to writes {[it.last('checked') for it in self.guests]}")

    def migrate(self) -> None:
        self.here, self.other = self.other, self.here
        self.each(lambda it: self.cloud.compute.live_migrate_server(it.id, block_migration="auto"))
        self.survived(f"a live migration to {self.here.name}")

    def grow(self) -> None:
        for guest in self.guests:
            for volume in guest.volumes:
                action = {"os-extend": {"new_size": 2}}
                self.cloud.block_storage.post(
                    f"/volumes/{volume}/action", json=action, microversion="3.42"
                ).raise_for_status()
            # An encrypted volume's header takes under 2 MiB.
            guest.await_more("bytes", [2 * GIB - 1, 2 * GIB - 1, 2 * GIB - (2 << 20)])
        self.survived("growing from 1 to 2 GiB, which they saw")

    def cut_storage(self) -> None:
        holdfast(
            "local power-cut " + " ".join(it["name"] for it in ask_holdfast("local ps") if it["role"] != "gateway")
        )
        time.sleep(3)
        stalled = [it.last("saved") for it in self.guests]
        time.sleep(3)
        assert stalled == [it.last("saved") for it in self.guests], "a flush succeeded without any storage"
        holdfast("local start")
        holdfast("wait healthy --timeout 120s")
        self.survived("a power cut of every server, manager and etcd")

    def restart_gateway(self) -> None:
        holdfast(f"local stop {self.here.gateway}")
        holdfast(f"local start {self.here.gateway}")
        self.survived("a restart of their gateway")

    def evacuate(self) -> None:
        self.here.cut_power()
        saved = [it.last("saved") for it in self.guests]
        for guest in self.guests:
            (STATE / "instances" / guest.id / "console.log").write_text("")
        (service,) = self.cloud.compute.services(host=self.here.name, binary="nova-compute")
        self.cloud.compute.update_service_forced_down(service, forced=True)
        self.here, self.other = self.other, self.here
        for guest in self.guests:
            # A later version would leave it switched off.
            action = {"evacuate": {"host": self.here.name}}
            self.cloud.compute.post(f"/servers/{guest.id}/action", json=action, microversion="2.94").raise_for_status()
        self.survived(f"a power cut of {self.other.name}, and an evacuation")
        found = [it.last("found") for it in self.guests]
        say(f"The dead host had confirmed writes {saved}, and the new one found {found}")
        assert all(0 < a <= b for pair in zip(saved, found, strict=True) for a, b in zip(*pair, strict=True))

        holdfast(f"local start {self.other.gateway}")
        stack.start_compute(self.other)
        # Nova refuses this until that host has cleared up.
        up = {"forced_down": False}
        eventually(
            "its return", lambda: self.cloud.compute.put(f"/os-services/{service.id}", json=up, microversion="2.53").ok
        )

    def suspend(self) -> None:
        self.each(lambda it: self.cloud.compute.suspend_server(it.id))
        self.each(lambda it: it.await_host(self.here, "SUSPENDED"))
        self.each(lambda it: self.cloud.compute.resume_server(it.id))
        self.survived("being suspended and resumed")

    def end(self) -> None:
        self.each(lambda it: self.cloud.compute.delete_server(it.id))
        for guest in self.guests:
            guest.await_volumes("available")
            for volume in guest.volumes:
                assert not ask_holdfast(f"volume show volume-{volume}")["attachments"]
                self.cloud.block_storage.delete_volume(volume)


def check() -> None:
    story = Story()
    story.survived("booting")
    story.migrate()
    story.grow()
    story.cut_storage()
    story.restart_gateway()
    story.migrate()
    story.evacuate()
    story.suspend()
    story.migrate()
    story.end()
