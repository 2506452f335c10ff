"""The least of the NBD protocol that a guest needs: one Unix socket, and simple replies."""

import socket
import struct

COMMANDS = {"read": 0, "write": 1, "flush": 3, "trim": 4, "zero": 6}


class Connection:
    """Every method raises OSError once the server has gone."""

    def __init__(self, path, export):
        self.socket = socket.socket(socket.AF_UNIX)
        self.input = self.socket.makefile("rb")
        try:
            self.socket.connect(path)
            self._take(18)
            name = export.encode()
            # Fixed newstyle without padding, then NBD_OPT_EXPORT_NAME.
            self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
            self.size, _ = struct.unpack(">QH", self._take(10))
        except OSError:
            self.close()
            raise

    def send(self, handle, kind, offset, length, fua, data):
        header = struct.pack(">IHHQQI", 0x25609513, fua, COMMANDS[kind], handle, offset, length)
        self.socket.sendall(header + data)

    def receive(self, read_lengths):
        """Returns the next reply's handle, errno and data. `read_lengths` is keyed by handle."""
        magic, error, handle = struct.unpack(">IIQ", self._take(16))
        assert magic == 0x67446698, "not an NBD reply"
        return handle, error, b"" if error else self._take(read_lengths.get(handle, 0))

    def close(self):
        self.input.close()
        self.socket.close()

    def _take(self, length):
        data = self.input.read(length)
        if len(data) < length:
            raise ConnectionResetError
        return data
