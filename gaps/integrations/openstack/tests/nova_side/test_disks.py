"""The add-on's disks, made by Nova's own classes, against those that the command line prints."""

from types import SimpleNamespace

import pytest
from holdfast_openstack.connection import address_of
from holdfast_openstack.nova import disks, driver
from lxml import etree
from nova.virt.libvirt import config

driver.extend_nova()


def attach(cluster, name, gateway):
    return address_of(cluster.run(f"volume attach {name} --holder vm --gateway {gateway}"))


def disk(address, vhost_user, bus="virtio", secret=None, **data):
    volumes = driver.VolumeDriver(SimpleNamespace(find_secret=lambda *_: secret))
    instance = SimpleNamespace(flavor=SimpleNamespace(extra_specs={driver.VHOST_USER: str(vhost_user)}))
    connection = {"serial": "1234", "data": {**address, "discard": True, **data}}
    volumes.connect_volume(connection, instance)
    made = volumes.get_config(connection, {"type": "disk", "dev": "vda", "bus": bus})
    if made.source_type == "network":
        # As `disk_cachemodes` can.
        made.driver_cache = "unsafe"
    return made.format_dom()


def facts(element):
    return sorted((it.tag, sorted(it.items()), (it.text or "").strip()) for it in element.iter() if it.tag != "alias")


@pytest.mark.parametrize("vhost_user", [False, True])
def test_a_disk_has_the_printed_settings_also_once_it_is_read_back_or_migrated(cluster, vhost_user):
    name = f"disk-{vhost_user}"

    def printed(gateway):
        line = f"volume libvirt-xml {name} --holder vm --gateway {gateway}" + " --vhost-user" * vhost_user
        return facts(etree.fromstring(cluster.run(line)))

    for each in (name, f"other-{name}"):
        cluster.run(f"volume create {each} --size 1G --serial 1234")
    made, other = (disk(attach(cluster, it, "gateway1"), vhost_user) for it in (name, f"other-{name}"))
    assert facts(made) == printed("gateway1")

    parsed = config.LibvirtConfigGuestDisk()
    parsed.parse_dom(made)
    assert facts(etree.fromstring(parsed.to_xml())) == facts(made)

    domain = f"<domain><devices>{etree.tostring(made).decode()}{etree.tostring(other).decode()}</devices></domain>"
    disks.redirect(moved := etree.fromstring(domain), [attach(cluster, name, "gateway2")])
    assert [facts(it) for it in moved[0]] == [printed("gateway2"), facts(other)]


@pytest.mark.parametrize(
    "need",
    [
        {"bus": "scsi"},
        {"access_mode": "ro"},
        {"qos_specs": {"read_iops_sec": "5"}},
        {"logical_block_size": "4096"},
        {"secret": SimpleNamespace(UUIDString=lambda: "1")},
    ],
)
def test_a_disk_that_needs_qemu_stays_on_nbd(need):
    assert disk({"socket": "/db.sock", "export": "db~1.2"}, True, **need).get("type") == "network"


@pytest.mark.parametrize(
    ("host", "task", "evacuates"),
    [
        ("dead", "rebuild_block_device_mapping", True),
        (driver.cfg.CONF.host, "rebuild_block_device_mapping", False),
        ("source", "migrating", False),
        ("source", "resize_finish", False),
        (None, "spawning", False),
    ],
)
def test_only_an_evacuation_says_that_the_last_host_is_dead(host, task, evacuates):
    assert driver.guest_of(SimpleNamespace(uuid="vm", host=host, task_state=task))["evacuates"] == evacuates
