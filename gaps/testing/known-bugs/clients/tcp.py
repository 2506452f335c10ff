"""NBD over TCP on loopback, and a relay that can hold back the gateway's answers, as a slow network does."""

import socket
import threading
import time

from rig import *


def up_with_tcp(*options):
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    with open(scratch + "/with-tcp", "w") as wrapper:
        print(f'exec "$@" --nbd-listen 127.0.0.1:{port} --nbd-plain', file=wrapper)
    up("--drive-size", "256M", "--role-exec", f"gateway=sh {scratch}/with-tcp", *options)
    return port


def full_name(volume):
    return hf("volume", "uri", volume).split("///")[1].split("?")[0]


def options(port, name):
    return f"driver=nbd,server.type=inet,server.host=127.0.0.1,server.port={port},export={name},reconnect-delay=86400"


class Relay:
    """While `is_late` is set, answers wait."""

    def __init__(self, to):
        self.to, self.is_late, self.door = to, False, socket.create_server(("127.0.0.1", 0))
        self.port = self.door.getsockname()[1]
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near = self.door.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                near.close()
                continue
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink, is_answer):
        try:
            while True:
                data = source.recv(65536)
                while is_answer and self.is_late:
                    time.sleep(0.01)
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)
        except OSError:
            sink.close()
