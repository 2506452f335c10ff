"""A manager's credential is kept from before a rotation, and a stand-in answers with it afterwards."""

import contextlib
import subprocess
import sys

import pytest
from holdfast_openstack import api

# It has its own process, since Cinder replaces this one's threads and sockets with eventlet's.
STAND_IN = """
import http.server, ssl, sys

class Answers(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.0 200 OK\\r\\ncontent-length: 2\\r\\n\\r\\n[]")

tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(sys.argv[1])
server = http.server.HTTPServer(("127.0.0.1", 0), Answers)
server.socket = tls.wrap_socket(server.socket, server_side=True)
print(server.server_port, flush=True)
server.serve_forever()
"""


@contextlib.contextmanager
def stand_in(credential):
    with subprocess.Popen([sys.executable, "-c", STAND_IN, credential], stdout=subprocess.PIPE) as server:
        try:
            yield f"127.0.0.1:{int(server.stdout.readline())}"
        finally:
            server.kill()


@pytest.mark.parametrize(("rotated", "why"), [("manager-0", "revoked"), ("--authority", "verify failed")])
def test_a_revoked_manager_or_authority_is_not_believed_even_after_a_restart(cinder, cluster, rotated, why):
    with stand_in(cluster.folder / "credentials/manager-0.pem") as address:

        def ask():
            return cinder.new_driver(holdfast_managers=[address], holdfast_timeout=1)._api.get("/v1/volumes")

        cluster.run(f"credential rotate {rotated}")
        cinder.driver.get_volume_stats(refresh=True)
        assert ask() == []
        for _ in cinder.driver._api.polls("every process to take up its new credential"):
            with contextlib.suppress(subprocess.CalledProcessError):
                cluster.run("credential revoke --superseded")
                break
        for _ in cluster.managers():
            cinder.driver.get_volume_stats(refresh=True)
        with pytest.raises(api.Unavailable, match=why):
            ask()
    assert cinder.read(cinder.volume(b"new")) == b"new"
