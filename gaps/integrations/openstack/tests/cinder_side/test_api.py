"""Which revision each try of a change names."""

import pytest
from holdfast_openstack import api


@pytest.fixture
def managers(monkeypatch):
    """Gives a client whose changes meet these errors in turn, and the list of the revisions that they name."""

    def make(*errors):
        errors, revisions, named = list(errors), iter(range(100)), []

        def ask(manager, tls, method, target, body, headers):
            if method == "GET":
                return {"revision": next(revisions)}
            named.append(int(headers["holdfast-seen"]))
            if errors:
                raise errors.pop(0)
            return {}

        monkeypatch.setattr(api, "_ask", ask)
        monkeypatch.setattr(api.Api, "_tls", lambda self: None)
        return api.Api(["first", "second"], "", 5), named

    return make


def test_a_change_that_is_known_to_have_done_nothing_is_asked_for_anew(managers):
    client, named = managers(ConnectionRefusedError(), api.Outdated())
    client.post("/")
    assert named == [0, 0, 1]


@pytest.mark.parametrize("silence", [TimeoutError(), api.Unavailable()])
def test_one_that_may_have_taken_effect_is_not(managers, silence):
    client, named = managers(silence, api.Outdated())
    with pytest.raises(api.Outdated, match="earlier try"):
        client.post("/")
    assert named == [0, 0]


def test_nor_is_one_that_follows_a_look(managers):
    client, named = managers(api.Outdated())
    with pytest.raises(api.Outdated):
        client.as_of_now().delete("/")
    assert named == [0]
