"""Managers that die, answers that are lost, and mistakes in cinder.conf."""

import pytest
from holdfast_openstack import api


def live_a_life(cinder):
    volume = cinder.volume(b"old")
    snapshot, clone = cinder.snapshot_record(volume), cinder.record()
    cinder.driver.create_snapshot(snapshot)
    cinder.write(volume, b"new")
    cinder.driver.create_cloned_volume(clone, volume)
    cinder.driver.revert_to_snapshot(cinder.context, volume, snapshot)
    cinder.driver.extend_volume(volume, 2)
    volume.size = 2
    assert (cinder.read(volume), cinder.read(clone)) == (b"old", b"new")
    cinder.driver.delete_snapshot(snapshot)
    cinder.driver.delete_volume(volume)
    cinder.driver.delete_volume(clone)


def test_every_request_takes_effect_and_then_loses_its_first_answer(cinder, monkeypatch):
    ask, lost = api._ask, []

    def forgetful(manager, tls, method, target, body, headers):
        answer = ask(manager, tls, method, target, body, headers)
        if method != "GET" and not any(headers is it for it in lost):
            lost.append(headers)
            raise ConnectionResetError
        return answer

    monkeypatch.setattr(api, "_ask", forgetful)
    live_a_life(cinder)
    assert lost


def test_the_manager_in_use_dies_in_the_middle_of_a_call(cinder, cluster, monkeypatch):
    ask, dead = api._ask, []

    def fatal(manager, tls, method, target, body, headers):
        answer = ask(manager, tls, method, target, body, headers)
        if target.endswith("/snapshots") and not dead:
            dead.append(manager)
            cluster.run(f"local power-cut manager{cluster.managers().index(manager) + 1}")
            raise ConnectionResetError
        return answer

    monkeypatch.setattr(api, "_ask", fatal)
    try:
        live_a_life(cinder)
    finally:
        cluster.run("local start")
    assert dead


def test_a_mistake_in_the_configuration_is_named(cinder, cluster):
    cinder.driver.check_for_setup_error()
    credentials = cluster.folder / "credentials"
    for options, why in [
        ({"holdfast_managers": ["https://127.0.0.1:7380"]}, "holdfast_managers must be like"),
        ({"holdfast_credential": "/missing.pem"}, "/missing.pem must be a readable file"),
        ({"holdfast_credential": f"{cluster.folder}/authority/ca.pem"}, "ca.pem must be a readable file"),
        ({"holdfast_credential": f"{credentials}/admin-root.pem"}, "credential issue project"),
        ({"holdfast_credential": f"{credentials}/hypervisor-gateway1.pem"}, "hypervisor"),
    ]:
        with pytest.raises(Exception, match=why):
            cinder.new_driver(**options).check_for_setup_error()
    with pytest.raises(api.Error, match="no-such-host"):
        cinder.driver.initialize_connection(cinder.volume(), {"host": "no-such-host"})
