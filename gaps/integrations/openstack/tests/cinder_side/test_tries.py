"""Cinder orders a create's next try first, and only then cleans up after the one that failed."""

import copy
import datetime

import pytest
from holdfast_openstack import api
from holdfast_openstack.api import path


def schedule(volume, second, host):
    volume.update({"host": host, "scheduled_at": datetime.datetime(2030, 1, 1, 0, 0, second, tzinfo=datetime.UTC)})
    volume.save()


def first_try(cinder, status="creating"):
    """Gives the record as the clean-up has it, and as the next try does."""
    schedule(failed := cinder.record(status=status), 1, "here")
    cinder.driver.create_volume(failed)
    cinder.write(failed, b"hal")
    schedule(failed, 2, None)
    return failed, copy.deepcopy(failed)


@pytest.mark.parametrize("status", ["creating", "downloading"])
def test_a_clean_up_spares_the_next_trys_volume(cinder, status):
    failed, retried = first_try(cinder, status)
    schedule(retried, 3, "here")
    cinder.driver.create_volume(retried)
    cinder.driver.delete_volume(failed)
    assert cinder.read(retried) == bytes(3)


def test_also_if_that_is_made_just_before_its_delete_arrives(cinder, monkeypatch):
    (failed, retried), ask = first_try(cinder), api._ask

    def overtaken(*call):
        if call[2] == "DELETE":
            monkeypatch.undo()
            schedule(retried, 3, "here")
            cinder.driver.create_volume(retried)
        return ask(*call)

    monkeypatch.setattr(api, "_ask", overtaken)
    cinder.driver.delete_volume(failed)
    assert cinder.read(retried) == bytes(3)


@pytest.mark.parametrize("host", [None, "elsewhere"])
def test_a_clean_up_erases_its_own_trys_volume(cinder, host):
    failed, retried = first_try(cinder)
    schedule(retried, 3, host)
    cinder.driver.delete_volume(failed)
    assert cinder.driver._api.find(path("volumes", failed.name)) is None


def test_a_try_follows_a_clean_up_where_deletes_go_to_the_trash(cinder):
    (failed, retried), driver = first_try(cinder), cinder.new_driver(holdfast_purge=False)
    driver.delete_volume(failed)
    schedule(retried, 3, "here")
    driver.create_volume(retried)
    assert cinder.read(retried) == bytes(3)


def test_a_create_that_lands_during_the_next_try_does_not_pass_for_its_clone(cinder, monkeypatch):
    image, volume, ask = cinder.volume(b"old", project_id="internal"), cinder.record(), api._ask

    def overtaken(*call):
        if call[3].endswith("/clone"):
            monkeypatch.undo()
            cinder.driver.create_volume(volume)
        return ask(*call)

    monkeypatch.setattr(api, "_ask", overtaken)
    cinder.driver.create_cloned_volume(volume, image)
    assert cinder.read(volume) == b"old"
