"""The driver with Cinder's own objects and database. No OpenStack service runs."""

import uuid
from pathlib import Path

import oslo_messaging
import pytest
from cinder import objects

objects.register_all()

from cinder import context, coordination
from cinder.common import config
from cinder.db import api as database
from cinder.db import models
from cinder.image import image_utils
from cinder.volume import configuration, qos_specs, volume_types
from holdfast_openstack.cinder.connector import VolumeFile
from holdfast_openstack.cinder.driver import Driver


class Disk(VolumeFile):
    def put(self, data):
        self.seek(0)
        self.write(data + bytes(-len(data) % 512))

    def get(self, length=3):
        self.seek(0)
        return self.read(length + -length % 512)[:length]


class Cinder:
    """Does what Cinder's manager does around the driver's calls."""

    def __init__(self):
        self.context, self.driver = context.get_admin_context(), self.new_driver()
        self.plain = self.type()

    def new_driver(self, **options):
        name = str(uuid.uuid4())
        settings = configuration.Configuration(Driver.get_driver_options(), config_group=name)
        for option, value in options.items():
            config.CONF.set_override(option, value, group=name)
        return Driver(configuration=settings)

    def type(self, **qos):
        made = volume_types.create(self.context, str(uuid.uuid4()))["id"]
        if qos:
            specs = qos_specs.create(self.context, made, {"consumer": "back-end", **qos})
            qos_specs.associate_qos_with_type(self.context, specs.id, made)
        return made

    def record(self, **fields):
        volume = objects.Volume(
            self.context, **{"size": 1, "project_id": "tenant", "volume_type_id": self.plain, **fields}
        )
        volume.create()
        return volume

    def volume(self, data=None, **fields):
        volume = self.record(**fields)
        self.driver.create_volume(volume)
        if data:
            self.write(volume, data)
        return volume

    def snapshot_record(self, volume):
        snapshot = objects.Snapshot(self.context, volume_id=volume.id, volume_type_id=volume.volume_type_id)
        snapshot.create()
        return snapshot

    def open(self, volume, connector):
        return Disk(self.driver.initialize_connection(volume, connector)["data"])

    def use(self, volume, act):
        with self.open(volume, {"host": "gateway1"}) as file:
            outcome = act(file)
        self.driver.terminate_connection(volume, {"host": "gateway1"})
        return outcome

    def write(self, volume, data):
        self.use(volume, lambda it: it.put(data))

    def read(self, volume, length=3):
        return self.use(volume, lambda it: it.get(length))


class Glance:
    """A stand-in, with one raw image."""

    def __init__(self, data):
        self.data = data

    def fetch_to_raw(self, context, service, image, file, *args, **kwargs):
        Path(file).write_bytes(self.data)

    def update(self, context, image, metadata, file, **kwargs):
        self.data = file.read(len(self.data))


@pytest.fixture
def glance(monkeypatch):
    glance = Glance(b"plain text" * 1024 + bytes(1 << 20))
    monkeypatch.setattr(image_utils, "fetch_to_raw", glance.fetch_to_raw)
    return glance


@pytest.fixture(scope="session")
def cinder(cluster):
    file = cluster.folder / "cinder.conf"
    file.write_text(f"""
[DEFAULT]
state_path = {cluster.folder}/cinder
cinder_internal_tenant_project_id = internal
[database]
connection = sqlite:///{cluster.folder}/cinder.db
sqlite_synchronous = false
[key_manager]
backend = cinder.keymgr.conf_key_mgr.ConfKeyManager
fixed_key = {"ab" * 32}
[backend_defaults]
holdfast_managers = {",".join(cluster.managers())}
holdfast_credential = {cluster.folder}/credentials/project-cinder.pem
holdfast_gateway = gateway1
""")
    config.CONF(["--config-file", str(file)], project="cinder")
    models.BASE.metadata.create_all(database.get_engine())
    # As in any of its services, this registers `rpc_response_timeout`.
    oslo_messaging.get_rpc_client(oslo_messaging.get_rpc_transport(config.CONF, "fake:"), oslo_messaging.Target())
    coordination.COORDINATOR.start()
    return Cinder()
