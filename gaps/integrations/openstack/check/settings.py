"""Each service's configuration. It is for a test bed that nothing else can reach."""

from . import guide
from .hosts import CONTROLLER, STATE, VENV, Host

Sections = dict[str, dict[str, object]]

PASSWORD = "only-for-this-test"
# The service's type, port, path and WSGI module.
APIS = {
    "keystone": ("identity", 5000, "/v3", "keystone.wsgi.api"),
    "placement": ("placement", 8778, "", "placement.wsgi.api"),
    "glance": ("image", 9292, "", "glance.wsgi.api"),
    "barbican": ("key-manager", 9311, "", "barbican.wsgi.api"),
    "cinder": ("block-storage", 8776, "/v3", "cinder.wsgi.api"),
    "nova": ("compute", 8774, "/v2.1", "nova.wsgi.osapi_compute"),
    "neutron": ("network", 9696, "", "neutron.wsgi.api"),
}


def url(service: str) -> str:
    _, port, path, _ = APIS[service]
    return f"http://{CONTROLLER.address}:{port}{path}"


def login(user: str, project: str) -> dict[str, object]:
    domains = {"user_domain_name": "Default", "project_domain_name": "Default"}
    return {"auth_url": url("keystone"), "username": user, "password": PASSWORD, "project_name": project, **domains}


def database(name: str) -> dict[str, object]:
    return {"connection": f"mysql+pymysql://root@127.0.0.1/{name}?charset=utf8"}


def ini(*layers: Sections) -> str:
    merged: Sections = {}
    for layer in layers:
        for name, options in layer.items():
            merged.setdefault(name, {}).update(options)
    return "".join(f"[{name}]\n" + "".join(f"{k} = {v}\n" for k, v in it.items()) for name, it in merged.items())


SERVICE = {"auth_type": "password", **login("service", "service")}
COMMON: Sections = {
    "DEFAULT": {"transport_url": "rabbit://guest:guest@controller/", "rpc_response_timeout": 180},
    "keystone_authtoken": {
        **SERVICE,
        "www_authenticate_uri": url("keystone"),
        "memcached_servers": "127.0.0.1:11211",
        "service_token_roles_required": True,
    },
    "service_user": {**SERVICE, "send_service_user_token": True},
    "oslo_concurrency": {"lock_path": "/run/lock"},
    "barbican": {"auth_endpoint": url("keystone")},
}


def privsep(service: str) -> Sections:
    helper = f"{VENV}/bin/privsep-helper --config-file /etc/{service}/{service}.conf"
    return {name: {"helper_command": helper} for name in (f"{service}_sys_admin", "privsep_osbrick")}


KEYSTONE: Sections = {
    "database": database("keystone"),
    "cache": {"enabled": True, "backend": "dogpile.cache.memcached", "memcache_servers": "127.0.0.1:11211"},
    "identity": {"password_hash_rounds": 4},
    "token": {"expiration": 86400},
}
PLACEMENT: Sections = {"placement_database": database("placement")}
GLANCE: Sections = {
    "DEFAULT": {"enabled_backends": "file:file"},
    "database": database("glance"),
    "paste_deploy": {"flavor": "keystone"},
    "glance_store": {"default_backend": "file"},
    "file": {"filesystem_store_datadir": "/var/lib/glance"},
}
BARBICAN: Sections = {
    "DEFAULT": {"host_href": url("barbican")},
    "database": database("barbican"),
    "simple_crypto_plugin": {"kek": "A" * 43 + "="},
}
NEUTRON: Sections = {
    "DEFAULT": {"core_plugin": "ml2", "service_plugins": "router"},
    "database": database("neutron"),
    "nova": SERVICE,
    "ml2": {"type_drivers": "local", "mechanism_drivers": "tap"},
}
NOVA: Sections = {
    "DEFAULT": {"state_path": "/var/lib/nova", "allow_resize_to_same_host": True},
    "placement": SERVICE,
    "neutron": SERVICE,
    "cinder": {**SERVICE, "catalog_info": "block-storage::publicURL"},
    "conductor": {"workers": 2},
    "scheduler": {"workers": 1},
    "vnc": {"enabled": False},
}
NOVA_CONTROLLER: Sections = {"database": database("nova"), "api_database": database("nova_api")}


def nova_compute(host: Host) -> Sections:
    return {
        "DEFAULT": {
            # With one folder and one address, a cold migration needs no SSH.
            "instances_path": STATE / "instances",
            "my_ip": "127.0.0.1",
            "force_config_drive": True,
            "vif_plugging_timeout": 0,
            "vif_plugging_is_fatal": False,
            "disk_allocation_ratio": 10,
            "shutdown_timeout": 0,
            "block_device_allocate_retries_interval": 1,
            "block_device_allocate_retries": 300,
        },
        "holdfast": {"gateway": host.gateway},
        "libvirt": {
            "virt_type": "qemu",
            "cpu_mode": "none",
            "live_migration_scheme": "tcp",
            "live_migration_inbound_addr": host.address,
            # The add-on must ignore this.
            "disk_cachemodes": "network=unsafe",
        },
        **privsep("nova"),
    }


def cinder(managers: str, project_id: str, user_id: str) -> Sections:
    def back_end(name: str) -> dict[str, object]:
        return {
            **guide.CINDER["holdfast"],
            "volume_backend_name": name,
            "holdfast_managers": managers,
            "holdfast_credential": f"/etc/cinder/{name}.pem",
            "holdfast_gateway": CONTROLLER.gateway,
            "max_over_subscription_ratio": 100,
        }

    return {
        "DEFAULT": {
            "state_path": "/var/lib/cinder",
            "my_ip": "127.0.0.1",
            "enabled_backends": "holdfast,second",
            "default_volume_type": "holdfast",
            "cinder_internal_tenant_project_id": project_id,
            "cinder_internal_tenant_user_id": user_id,
            "backup_driver": "cinder.backup.drivers.posix.PosixBackupDriver",
            "backup_compression_algorithm": "zstd",
            "backup_file_size": 32 << 20,
        },
        "database": database("cinder"),
        "nova": SERVICE,
        "holdfast": back_end("holdfast"),
        "second": back_end("second"),
        **privsep("cinder"),
    }


def tempest(images: list[str], flavors: list[str], public_network: str) -> Sections:
    waits = {"build_interval": 1, "build_timeout": 400, "max_microversion": "latest"}
    return {
        "DEFAULT": {"log_file": "/tempest/tempest.log"},
        "oslo_concurrency": {"lock_path": "/run/lock"},
        "auth": {
            "admin_username": "admin",
            "admin_password": PASSWORD,
            "admin_project_name": "admin",
            "admin_domain_name": "Default",
            "create_isolated_networks": False,
            "tempest_roles": "member",
        },
        "identity": {"uri_v3": url("keystone")},
        "service-clients": {"http_timeout": 240},
        "service_available": {"neutron": True, "cinder": True, "swift": False, "barbican": True},
        "validation": {
            "connect_method": "fixed",
            "network_for_ssh": "lan",
            "image_ssh_user": "root",
            "image_alt_ssh_user": "root",
        },
        "enforce_scope": {"cinder": True},
        "scenario": {"img_file": "/images/plain.img", "img_disk_format": "raw"},
        "network": {"public_network_id": public_network, "floating_network_name": "public"},
        "compute": {
            "image_ref": images[0],
            "image_ref_alt": images[1],
            "flavor_ref": flavors[0],
            "flavor_ref_alt": flavors[1],
            "fixed_network_name": "lan",
            "min_compute_nodes": 2,
            **waits,
        },
        "compute-feature-enabled": {
            "volume_backed_live_migration": True,
            "live_migrate_back_and_forth": True,
            "resize": True,
            "stable_rescue": True,
            "metadata_service": False,
            "swap_volume": True,
            "vnc_console": False,
        },
        "volume": {
            "catalog_type": "block-storage",
            "backend_names": "holdfast,second",
            "storage_protocol": "holdfast",
            "vendor_name": "Holdfast",
            "manage_snapshot_ref": "source-name,snapshot-%s",
            **waits,
        },
        "volume-feature-enabled": {
            "multi_backend": True,
            "manage_volume": True,
            "manage_snapshot": True,
            "extend_attached_volume": True,
            "extend_attached_encrypted_volume": True,
            "volume_revert": True,
            "consistency_group": True,
            "concurrency_tests": True,
        },
    }
