"""Starts Holdfast, and then OpenStack."""

import socket
import tomllib
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import openstack

from . import guide, settings
from .hosts import CLUSTER, COMPUTES, CONTROLLER, HERE, HOSTS, LOGS, STATE, Host, eventually, holdfast, run, say
from .settings import APIS, COMMON, PASSWORD, ini, url

DATABASES = ["keystone", "placement", "glance", "barbican", "neutron", "cinder", "nova", "nova_api", "nova_cell0"]
NOVA = "env OS_NOVA_DISABLE_EVENTLET_PATCHING=true"
AS_ADMIN = "env " + " ".join(f"OS_{key.upper()}={value}" for key, value in settings.login("admin", "admin").items())
QEMU_CONF = """
user = "root"
group = "root"
security_driver = "none"
namespaces = []
cgroup_controllers = []
remember_owner = 0
"""
LIBVIRTD_CONF = """
listen_tls = 0
listen_tcp = 1
auth_tcp = "none"
auth_unix_rw = "none"
listen_addr = "{address}"
host_uuid = "{uuid}"
"""

T = TypeVar("T")
R = TypeVar("R")


def side_by_side(job: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(64) as threads:
        return list(threads.map(job, items))


def connect() -> Any:
    return openstack.connection.Connection(auth=settings.login("admin", "admin"), api_timeout=300)


def await_port(port: int) -> None:
    def is_open() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    eventually(f"port {port}", is_open)


def start() -> None:
    run("mount", "-t", "tmpfs", "state", STATE)
    run("mount", "-t", "tmpfs", "shm", "/dev/shm")
    (STATE / "instances").mkdir()
    for host in HOSTS:
        host.make()
    start_holdfast()
    start_databases()
    start_keystone()
    say("Holdfast, the databases and Keystone are up")
    start_controller()
    say("So are Placement, Glance, Barbican, Cinder and Nova's controller")
    for host in COMPUTES:
        configure_compute(host)
        start_compute(host)
    furnish()
    say("Both computes are up")


def start_holdfast() -> None:
    run("mount", "--mkdir", "--bind", LOGS, CLUSTER / "logs")
    racks = " ".join(f"--rack-address rack{it}={CONTROLLER.address}" for it in (1, 2, 3))
    naps = "--set server.poll=0s --set gateway.poll=0s"
    holdfast(f"local up --dir {CLUSTER} --detach --gateways 3 --drive-kind sim --drive-size 8G {naps} {racks}")
    for host in HOSTS:
        host.share(CLUSTER / host.gateway)
    for project in ("holdfast", "second"):
        holdfast(f"project create {project}")
        holdfast(f"credential issue project {project} --project {project}")


def start_databases() -> None:
    quick = "--innodb-flush-log-at-trx-commit=0 --innodb-use-native-aio=0 --innodb-flush-method=fsync"
    files = "--socket=/run/db --pid-file=/run/db.pid"
    CONTROLLER.start("mariadb", f"mariadbd --user=root {files} --skip-grant-tables --max-connections=999 {quick}")
    CONTROLLER.start("memcached", "memcached -u root -l 127.0.0.1")
    CONTROLLER.write("/etc/rabbitmq/rabbitmq.conf", "loopback_users = none\n")
    no_spinning = "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS='+S 2 +sbwt none +sbwtdcpu none +sbwtdio none'"
    CONTROLLER.start("rabbitmq", f"env {no_spinning} /usr/lib/rabbitmq/bin/rabbitmq-server")
    await_port(3306)
    CONTROLLER.run(f"mariadb -S /run/db -e '{''.join(f'create database {it} charset utf8;' for it in DATABASES)}'")


def serve(service: str) -> None:
    _, port, _, module = APIS[service]
    # Barbican's first requests race to load its policy.
    threads = 1 if service == "barbican" else 16
    environment = f"{NOVA} OS_CINDER_DISABLE_EVENTLET_PATCHING=true PYTHONPATH={HERE}/stand_ins"
    options = f"--config /etc/gunicorn.py --bind :{port} --threads {threads} --keep-alive 0 --timeout 0"
    CONTROLLER.start(f"{service}-api", f"{environment} python -B -m gunicorn {options} {module}")
    await_port(port)


def start_keystone() -> None:
    # Services read the command line as they are imported.
    CONTROLLER.write("/etc/gunicorn.py", "import sys\ndef post_fork(server, worker): del sys.argv[1:]\n")
    CONTROLLER.write("/etc/keystone/keystone.conf", ini(settings.KEYSTONE))
    owner = "--keystone-user root --keystone-group root"
    steps = ["db_sync", f"fernet_setup {owner}", f"credential_setup {owner}"]
    side_by_side(CONTROLLER.run, [f"keystone-manage {it}" for it in steps])
    urls = f"--bootstrap-public-url {url('keystone')} --bootstrap-internal-url {url('keystone')}"
    CONTROLLER.run(f"keystone-manage bootstrap --bootstrap-password {PASSWORD} --bootstrap-region-id RegionOne {urls}")
    serve("keystone")
    identity = connect().identity
    project, user = identity.create_project(name="service"), identity.create_user(name="service", password=PASSWORD)
    for role in ("admin", "service"):
        identity.assign_project_role_to_user(project, user, identity.find_role(role))
    for name in APIS.keys() - {"keystone"}:
        service = identity.create_service(name=name, type=APIS[name][0])
        for interface in ("public", "internal"):
            identity.create_endpoint(service_id=service.id, interface=interface, url=url(name), region_id="RegionOne")


def configure_controller() -> None:
    identity = connect().identity
    managers = ",".join(it["http"] for it in tomllib.loads((CLUSTER / "cluster.toml").read_text())["managers"])
    cinder = settings.cinder(managers, identity.find_project("service").id, identity.find_user("service").id)
    for name in ("holdfast", "second"):
        CONTROLLER.write(f"/etc/cinder/{name}.pem", (CLUSTER / f"credentials/project-{name}.pem").read_text(), 0o600)
    CONTROLLER.write("/etc/cinder/cinder.conf", ini(COMMON, guide.CINDER, cinder))
    CONTROLLER.write("/etc/placement/placement.conf", ini(COMMON, settings.PLACEMENT))
    CONTROLLER.write("/etc/glance/glance-api.conf", ini(COMMON, settings.GLANCE))
    CONTROLLER.write("/etc/barbican/barbican.conf", ini(COMMON, settings.BARBICAN))
    CONTROLLER.write("/etc/neutron/neutron.conf", ini(COMMON, settings.NEUTRON))
    CONTROLLER.write("/etc/neutron/plugins/ml2/ml2_conf.ini", "")
    CONTROLLER.write("/etc/nova/nova.conf", ini(COMMON, settings.NOVA, settings.NOVA_CONTROLLER))
    CONTROLLER.run("mkdir -p /var/lib/nova /var/lib/cinder/backup")


def start_controller() -> None:
    configure_controller()
    schemas = {
        "placement": ["db sync"],
        "glance": ["db_sync"],
        "barbican": ["db upgrade"],
        "cinder": ["db sync"],
        "nova": ["api_db sync", "cell_v2 map_cell0", "cell_v2 create_cell --name cell1", "db sync"],
        "neutron-db": ["--config-file /etc/neutron/neutron.conf upgrade heads"],
    }

    def bring_up(service: str) -> None:
        for step in schemas[service]:
            CONTROLLER.run(f"{service}-manage {step}")
        serve(service.removesuffix("-db"))

    await_port(5672)
    side_by_side(bring_up, schemas)
    for name in ("cinder-scheduler", "cinder-volume", "cinder-backup", "nova-conductor", "nova-scheduler"):
        CONTROLLER.start(name, f"{NOVA} {name}")


def configure_compute(host: Host) -> None:
    host.write("/etc/libvirt/qemu.conf", QEMU_CONF)
    host.write("/etc/libvirt/libvirtd.conf", LIBVIRTD_CONF.format(address=host.address, uuid=uuid.uuid4()))
    host.write("/etc/nova/nova.conf", ini(COMMON, settings.NOVA, guide.NOVA, settings.nova_compute(host)))
    host.path("/var/lib/nova").mkdir()
    # As Holdfast's package and its guide leave a hypervisor.
    host.write("/etc/libvirt/hooks/qemu.d/holdfast", (HERE / "../../../packaging/libvirt-hook").read_text(), 0o755)
    host.write("/etc/holdfast/cluster.toml", (CLUSTER / f"{host.gateway}.toml").read_text(), 0o600)
    credential = f"credentials/hypervisor-{host.gateway}.pem"
    host.write(f"/etc/holdfast/{credential}", (CLUSTER / credential).read_text(), 0o600)


def start_compute(host: Host) -> None:
    host.start("plug-taps", f"{HERE}/stand_ins/plug-taps")
    host.start("virtlogd", "virtlogd")
    host.start("libvirtd", "libvirtd --listen")
    eventually("libvirt", host.path("/run/libvirt/libvirt-sock").exists)
    # Nova has two ways to run its threads.
    host.start("nova-compute", f"env OS_NOVA_DISABLE_EVENTLET_PATCHING={host is COMPUTES[0]} nova-compute")


def furnish() -> None:
    cloud = connect()
    for name, file in {"plain": "plain", "other": "plain", "ledger": "ledger"}.items():
        upload(cloud, name, f"/images/{file}.img")
    for name, memory in {"small": 192, "larger": 256}.items():
        cloud.compute.create_flavor(name=name, id=name, ram=memory, vcpus=1, disk=1)
    make_networks(cloud.network)
    cloud.block_storage.update_quota_set(cloud.current_project_id, volumes=-1)

    def computes() -> int:
        CONTROLLER.run("nova-manage cell_v2 discover_hosts")
        return len(list(cloud.compute.hypervisors()))

    eventually("both computes", lambda: computes() == len(COMPUTES))
    eventually("both back ends", lambda: len(list(cloud.block_storage.backend_pools())) == 2)
    CONTROLLER.write("/guide.sh", guide.VOLUME_TYPES)
    CONTROLLER.run(f"{AS_ADMIN} sh -e /guide.sh")


def make_networks(neutron: Any) -> None:
    lan = neutron.create_network(name="lan", is_shared=True)
    public = neutron.create_network(name="public", is_router_external=True)
    static, pool = {"ip_version": 4, "is_dhcp_enabled": False}, {"start": "10.99.1.1", "end": "10.99.254.254"}
    subnet = neutron.create_subnet(network_id=lan.id, cidr="10.99.0.0/16", allocation_pools=[pool], **static)
    neutron.create_subnet(network_id=public.id, cidr="10.98.0.0/16", **static)
    router = neutron.create_router(external_gateway_info={"network_id": public.id})
    neutron.add_interface_to_router(router, subnet.id)
    CONTROLLER.start("router", f"{AS_ADMIN} python {HERE}/stand_ins/route_floating_ips.py")


def upload(cloud: Any, name: str, file: str) -> Any:
    with CONTROLLER.path(file).open("rb") as data:
        return cloud.image.create_image(
            name, data=data, disk_format="raw", container_format="bare", visibility="public"
        )
