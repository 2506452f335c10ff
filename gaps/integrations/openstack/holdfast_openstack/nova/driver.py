"""Nova's libvirt driver, with Holdfast's volumes added. It treats every other disk as Nova does."""

from __future__ import annotations

import functools
from typing import Any

from lxml import etree
from nova import exception, objects
from nova.compute import task_states
from nova.virt.libvirt import config, driver, migration
from nova.virt.libvirt.volume import volume
from oslo_config import cfg
from oslo_utils import strutils

from ..connection import PROTOCOL, Guest
from . import disks

OPTIONS = [cfg.StrOpt("gateway", help="The name of this host's gateway. The default is `[DEFAULT] host`.")]
cfg.CONF.register_opts(OPTIONS, group=PROTOCOL)

# An older one silently ignores <reconnect>, so its guests would pause whenever the gateway restarts.
OLDEST_LIBVIRT = (9, 2, 0)
# A flavor's property. The median commit is 11 to 17% shorter than over NBD. It is off by default because the gateway
# can then read and write all of the guest's memory. Turn it on where commit waits matter. See journal/vhost-user.md.
VHOST_USER = "holdfast:vhost_user"

Json = dict[str, Any]


def is_ours(connection_info: Json) -> bool:
    return connection_info.get("driver_volume_type") == PROTOCOL


def shares_memory(flavor: objects.Flavor) -> bool:
    return bool(strutils.bool_from_string(flavor.extra_specs.get(VHOST_USER, False), strict=True))


def guest_of(instance: objects.Instance) -> Guest:
    return {
        "gateway": cfg.CONF.holdfast.gateway or cfg.CONF.host,
        "instance": instance.uuid,
        # To Nova, an evacuation is a rebuild on another host.
        "evacuates": instance.task_state in task_states.rebuild_states and instance.host != cfg.CONF.host,
    }


class VolumeDriver(volume.LibvirtBaseVolumeDriver):
    """Cinder has made the sockets appear, so there is nothing to connect."""

    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def connect_volume(self, connection_info: Json, instance: objects.Instance) -> None:
        # `get_config` is not told whose disk it is.
        connection_info["data"]["shared_memory"] = shares_memory(instance.flavor)

    def get_config(self, connection_info: Json, disk_info: Json) -> config.LibvirtConfigGuestDisk:
        usual, data = super().get_config(connection_info, disk_info), connection_info["data"]
        disk = disks.NbdDisk(usual, data)
        return disks.VhostUserDisk(disk) if data.get("shared_memory") and not disk.needs_qemu() else disk


@functools.cache
def extend_nova() -> None:
    """Nova has no entry point for any of these."""
    driver.VOLUME_DRIVERS[PROTOCOL] = f"{__name__}.{VolumeDriver.__name__}"
    parse, update = config.LibvirtConfigGuestDisk.parse_dom, migration.get_updated_guest_xml

    def parse_dom(self: config.LibvirtConfigGuestDisk, xmldoc: Any) -> None:
        parse(self, xmldoc)
        disks.keep_verbatim(self, xmldoc)

    def get_updated_guest_xml(instance: Any, guest: Any, migrate_data: Any, *args: Any, **kwargs: Any) -> str:
        connections = [it.connection_info for it in migrate_data.bdms if it.connection_info]
        domain = etree.fromstring(update(instance, guest, migrate_data, *args, **kwargs))
        # Nova finds a disk by its serial number. A vhost-user disk has none, and a swapped one has the old volume's.
        disks.redirect(domain, [it["data"] for it in connections if is_ours(it)])
        if shares_memory(instance.flavor):
            disks.share_memory(domain)
        return str(etree.tostring(domain, encoding="unicode"))

    config.LibvirtConfigGuestDisk.parse_dom = parse_dom
    migration.get_updated_guest_xml = get_updated_guest_xml


class Driver(driver.LibvirtDriver):
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        extend_nova()
        super().__init__(*args, **kwargs)

    def init_host(self, host: str) -> None:
        super().init_host(host)
        if not self._host.has_min_version(OLDEST_LIBVIRT):
            raise exception.InternalError("Holdfast needs libvirt 9.2 or later, which can reconnect to a gateway")

    def get_volume_connector(self, instance: objects.Instance) -> Json:
        return {**super().get_volume_connector(instance), PROTOCOL: guest_of(instance)}

    def extend_volume(
        self, context: Any, connection_info: Json, instance: objects.Instance, requested_size: int
    ) -> None:
        if not is_ours(connection_info):
            super().extend_volume(context, connection_info, instance, requested_size)
            return
        # Nova too imports libvirt only once it runs.
        from .growth import grow

        guest = self._host.get_guest(instance)
        disk = disks.find(guest.get_xml_desc(), connection_info["data"])
        if disk is None:
            raise exception.VolumeNotFound(volume_id=connection_info["data"]["volume_id"])
        if guest.is_active() and disk.get("type") == "network":
            grow(guest._domain, disk, requested_size)

    def _swap_volume(self, guest: Any, disk_dev: str, conf: config.LibvirtConfigGuestDisk, *args: Any) -> None:
        # It is QEMU that copies.
        super()._swap_volume(guest, disk_dev, conf.over_nbd if isinstance(conf, disks.VhostUserDisk) else conf, *args)

    def _get_guest_memory_backing_config(self, inst_topology: Any, numatune: Any, flavor: Any, image_meta: Any) -> Any:
        usual = super()._get_guest_memory_backing_config(inst_topology, numatune, flavor, image_meta)
        return disks.SharedMemory(usual) if shares_memory(flavor) else usual
