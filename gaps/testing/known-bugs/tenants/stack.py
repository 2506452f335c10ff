"""Cinder's own API, scheduler and volume managers in this process, with the unchanged driver on a real cluster.

They talk over oslo.messaging's in-memory transport, and keep their state in SQLite. The virtual environment is
$OPENSTACK_VENV, or else the one that integrations/openstack/test makes. The driver is loaded from the checkout.
"""

import os
import subprocess
import sys
import warnings

from rig import *

HERE = "integrations/openstack"
VENV = os.path.abspath(
    os.environ.get("OPENSTACK_VENV", os.environ.get("CARGO_TARGET_DIR", "target") + "/openstack-tests")
)
if sys.prefix != VENV:
    if not os.path.exists(VENV + "/stamp") and subprocess.call(
        [HERE + "/make-venv", VENV, HERE + "/tests/requirements.txt"]
    ):
        not_reached("Cinder could not be installed")
    os.execv(VENV + "/bin/python", [VENV + "/bin/python", "-B", *sys.argv])
sys.path.insert(0, os.path.abspath(HERE))
warnings.simplefilter("ignore")

from cinder import objects

objects.register_all()

import nbd
import oslo_messaging
from cinder import context, coordination, exception, rpc
from cinder.common import config, constants
from cinder.db import api as database
from cinder.db import models
from cinder.objects import base
from cinder.scheduler.manager import SchedulerManager
from cinder.volume import api as volume_api
from cinder.volume import volume_types, volume_utils
from holdfast_openstack.cinder.managers import VolumeManager
from oslo_log import log

# The real one looks for this machine's iSCSI and Fibre Channel adapters, of which Holdfast uses none.
volume_utils.brick_get_connector_properties = lambda *_, **__: {"host": "gateway1"}


def nova(gateway, instance):
    """What the Nova add-on gives as its connector."""
    return {"host": gateway, "mountpoint": "/dev/vdb", "holdfast": {"gateway": gateway, "instance": instance}}


class Cinder:
    """Each back end has a Holdfast project and a volume type of its name."""

    def __init__(self, cluster, backends=("one",), options=""):
        folder = cluster.scratch + "/cinder"
        os.mkdir(folder)
        self.log = folder + "/cinder.txt"
        text = f"""
[DEFAULT]
host = site
state_path = {folder}
log_file = {self.log}
transport_url = fake:/
service_down_time = 3600
quota_volumes = 100
enabled_backends = {",".join(backends)}
[oslo_concurrency]
lock_path = {folder}
[database]
connection = sqlite:///{folder}/cinder.db?timeout=30
sqlite_synchronous = false
[key_manager]
backend = cinder.keymgr.conf_key_mgr.ConfKeyManager
fixed_key = {"ab" * 32}
[backend_defaults]
volume_driver = holdfast_openstack.cinder.driver.Driver
holdfast_managers = {",".join(cluster.managers)}
holdfast_gateway = gateway1
max_over_subscription_ratio = 1000
{options}
"""
        for name in backends:
            cluster.tenant(name)
            text += f"[{name}]\nvolume_backend_name = {name}\nholdfast_credential = {cluster.pem('project-' + name)}\n"
        with open(folder + "/cinder.conf", "w") as file:
            file.write(text)
        config.CONF(["--config-file", folder + "/cinder.conf"], project="cinder")
        log.setup(config.CONF, "cinder")
        sys.excepthook = unexpected
        rpc.init(config.CONF)
        models.BASE.metadata.create_all(database.get_engine())
        coordination.COORDINATOR.start()
        self.context = context.RequestContext("user", "tenant", is_admin=True, roles=["admin", "member", "reader"])
        self.managers, self.types, ids = {}, {}, {}
        for name in backends:
            ids[name] = self.service("site@" + name, constants.VOLUME_BINARY, VolumeManager)
            self.types[name] = volume_types.create(self.context, name, {"volume_backend_name": name})
        self.service("site", constants.SCHEDULER_BINARY, SchedulerManager)
        scheduler = SchedulerManager(host="site")
        scheduler._startup_delay = False
        self.listen(scheduler, constants.SCHEDULER_TOPIC, "site")
        for name in backends:
            manager = self.managers[name] = VolumeManager(service_name=name, host="site@" + name)
            manager.init_host(service_id=ids[name])
            self.listen(manager, f"{constants.VOLUME_TOPIC}.site@{name}", "site")
            manager.publish_service_capabilities(self.context)
        until(lambda: len(scheduler.driver.host_manager.service_states) == len(backends))
        self.api = volume_api.API()

    def service(self, host, binary, kind):
        versions = {
            "rpc_current_version": kind.RPC_API_VERSION,
            "object_current_version": base.OBJ_VERSIONS.get_current(),
        }
        service = objects.Service(
            self.context, host=host, binary=binary, topic=binary, availability_zone="nova", **versions
        )
        service.create()
        return service.id

    def listen(self, manager, topic, host):
        target = oslo_messaging.Target(topic=topic, server=host)
        rpc.get_server(target, [manager], base.CinderObjectSerializer()).start()

    def settle(self, it, seconds=150):
        """Waits until Cinder has finished with a volume or a snapshot, and gives its status."""

        def status():
            try:
                it.refresh()
            except exception.NotFound:
                return "deleted"
            is_busy = (
                it.status.endswith("ing")
                and not it.status.startswith("error")
                or it.status == "error_managing_deleting"
            )
            return None if is_busy else it.status

        return until(status, seconds)

    def kind(self, name):
        return objects.VolumeType.get_by_name_or_id(self.context, name)

    def create(self, kind="one", size=1, **more):
        volume = self.api.create(self.context, size, "disk", "", volume_type=self.kind(kind), **more)
        if (status := self.settle(volume)) != "available":
            not_reached(f"a new volume is {status}: {self.errors()}")
        return volume

    def manage(self, name, backend="one"):
        host = f"site@{backend}#{backend}"
        volume = self.api.manage_existing(
            self.context, host, None, {"source-name": name}, volume_type=self.kind(backend)
        )
        return volume, self.settle(volume)

    def delete(self, volume):
        self.api.delete(self.context, volume)
        return self.settle(volume)

    def attach(self, volume, gateway, instance):
        """As Nova does. Gives Cinder's attachment."""
        made = self.api.attachment_create(self.context, volume, instance, nova(gateway, instance))
        made.update({"attach_status": "attached"})
        made.save()
        volume.refresh()
        volume.update({"status": "in-use", "attach_status": "attached"})
        volume.save()
        return made

    def detach(self, attachment):
        """As Nova does, with its service token."""
        by_nova = self.context.deepcopy()
        by_nova.service_roles = ["service"]
        self.api.attachment_delete(by_nova, objects.VolumeAttachment.get_by_id(by_nova, attachment.id))

    def errors(self):
        with open(self.log) as file:
            lines = [it.strip() for it in file if "holdfast_openstack.api." in it or "cinder.exception." in it]
        return lines[-1].split(" ", 5)[-1][:400] if lines else "none logged"


def guest(attachment):
    disk = nbd.NBD()
    disk.set_export_name(attachment.connection_info["export"])
    disk.connect_unix(attachment.connection_info["socket"])
    return disk
