"""A volume as a libvirt disk, with the settings that `holdfast volume libvirt-xml` prints.

Invariant: whatever nova.conf says, every flush reaches the gateway, and trouble pauses a guest and never shows it an
error.
"""

import copy
import re
from collections.abc import Iterable
from pathlib import PurePosixPath

from lxml import etree
from nova.virt.libvirt import config

from ..connection import Address

# QEMU has no value for "for ever". After a day it pauses the guest instead.
RECONNECT_SECONDS = 24 * 60 * 60
# An attachment's id ends both an export's name and a vhost-user socket's. Its first part is the volume's.
ATTACHMENT = re.compile(r"~(?P<volume>[^~./]+)\.\d+(?=(\.vblk)?$)")
PLAIN_DISK = ("disk", "virtio", "512")


class NbdDisk(config.LibvirtConfigGuestDisk):
    def __init__(self, usual: config.LibvirtConfigGuestDisk, address: Address) -> None:
        self.__dict__.update(vars(usual))
        self.source_type, self.source_protocol, self.source_name = "network", "nbd", address["export"]
        self.address = address
        if self.source_device == "disk":
            self.logical_block_size = usual.logical_block_size or "512"
            self.physical_block_size = usual.physical_block_size or "4096"

    def needs_qemu(self) -> bool:
        """Whether QEMU must be on its path, to emulate, decrypt, throttle or protect it."""
        is_plain = not any(it.tag in ("encryption", "iotune", "readonly") for it in self.format_dom())
        return not (is_plain and (self.source_device, self.target_bus, self.logical_block_size) == PLAIN_DISK)

    def format_dom(self) -> etree._Element:
        disk = super().format_dom()
        disk.find("driver").attrib.update({"cache": "none", "error_policy": "stop", "rerror_policy": "stop"})
        etree.SubElement(disk.find("source"), "host", transport="unix", socket=self.address["socket"])
        etree.SubElement(disk.find("source"), "reconnect", delay=str(RECONNECT_SECONDS))
        return disk


class VhostUserDisk(config.LibvirtConfigGuestDisk):
    """The gateway itself tells the guest the serial number and the block sizes."""

    def __init__(self, over_nbd: NbdDisk) -> None:
        super().__init__()
        self.over_nbd = over_nbd
        self.source_type, self.driver_name, self.driver_format = "vhostuser", "qemu", "raw"
        self.target_dev, self.target_bus, self.alias = over_nbd.target_dev, over_nbd.target_bus, over_nbd.alias

    def format_dom(self) -> etree._Element:
        disk = super().format_dom()
        disk.set("snapshot", "no")
        source = etree.SubElement(disk, "source", type="unix", path=_vhost_user_socket(self.over_nbd.address))
        etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
        return disk


class SharedMemory(config.LibvirtConfigGuestMemoryBacking):
    def __init__(self, usual: config.LibvirtConfigGuestMemoryBacking | None) -> None:
        super().__init__()
        self.__dict__.update(vars(usual) if usual else {})

    def format_dom(self) -> etree._Element:
        return _share(super().format_dom())


def share_memory(domain: etree._Element) -> None:
    backing = domain.find("memoryBacking")
    _share(etree.SubElement(domain, "memoryBacking") if backing is None else backing)


def _share(backing: etree._Element) -> etree._Element:
    """Nova gives a source and an access mode only to memory that is backed by a file, and so is shared already."""
    if backing.find("source") is None:
        etree.SubElement(backing, "source", type="memfd")
        etree.SubElement(backing, "access", mode="shared")
    return backing


def keep_verbatim(parsed: config.LibvirtConfigGuestDisk, disk: etree._Element) -> None:
    """To detach a disk, Nova parses it and writes it out again. Its own classes would drop the socket."""
    if _volume_of(disk):
        parsed.format_dom = lambda: copy.deepcopy(disk)


def redirect(domain: etree._Element, addresses: Iterable[Address]) -> None:
    """Points a running guest's disks at its destination's attachments. Each stays the kind of disk that it is."""
    by_volume = {_attachment(it)["volume"]: it for it in addresses}
    for disk in domain.iterfind("devices/disk"):
        if address := by_volume.get(_volume_of(disk) or ""):
            if disk.get("type") == "vhostuser":
                disk.find("source").set("path", _vhost_user_socket(address))
            else:
                disk.find("source").set("name", address["export"])
                disk.find("source/host").set("socket", address["socket"])


def find(domain: str, address: Address) -> etree._Element | None:
    disks = etree.fromstring(domain).iterfind("devices/disk")
    return next((it for it in disks if _volume_of(it) == _attachment(address)["volume"]), None)


def _volume_of(disk: etree._Element) -> str | None:
    names = disk.xpath("source[@protocol='nbd']/@name | source[@type='unix']/@path")
    found = ATTACHMENT.search(names[0]) if names else None
    return found["volume"] if found else None


def _attachment(address: Address) -> re.Match[str]:
    found = ATTACHMENT.search(address["export"])
    if found is None:
        raise ValueError(f"{address['export']} names no attachment")
    return found


def _vhost_user_socket(address: Address) -> str:
    return str(PurePosixPath(address["socket"]).with_name(f"{_attachment(address)[0]}.vblk"))
