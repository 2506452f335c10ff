"""Tells a running QEMU that an NBD disk has grown.

QEMU learns a size only as it connects. Cinder has had the gateway close the connection, and QEMU makes a new one only
for a request.
"""

import json
import time
from typing import Any

import libvirt
import libvirt_qemu
from lxml import etree
from nova import utils

TIMEOUT_SECONDS = 60


def grow(domain: libvirt.virDomain, disk: etree._Element, volume_bytes: int) -> None:
    alias, target = disk.find("alias").get("name"), disk.find("target").get("dev")
    (block,) = (it for it in _monitor(domain, "query-block") if alias in it.get("qdev", "").split("/"))
    header = block["inserted"]["image"].get("format-specific", {}).get("data", {}).get("payload-offset", 0)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        _monitor(domain, "human-monitor-command", {"command-line": f'qemu-io -d {block["qdev"]} "read -q 0 512"'})
        try:
            domain.blockResize(target, volume_bytes - header, libvirt.VIR_DOMAIN_BLOCK_RESIZE_BYTES)
            return
        except libvirt.libvirtError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def _monitor(domain: libvirt.virDomain, command: str, arguments: dict[str, str] | None = None) -> Any:
    request = json.dumps({"execute": command, "arguments": arguments or {}})
    # Under eventlet, a call that waits for the storage must not hold up the whole service.
    return json.loads(utils.tpool_wrap(libvirt_qemu).qemuMonitorCommand(domain, request, 0))["return"]
