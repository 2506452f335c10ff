"""The least of the NBD protocol that a guest and a backup need, over a socket that is already connected."""

import struct

COMMANDS = {"read": 0, "write": 1, "flush": 3, "trim": 4, "zero": 6, "status": 7}
EXPORT_NAME, START_TLS, STRUCTURED_REPLIES, SET_CONTEXT = 1, 5, 8, 10
ACK, CONTEXT = 1, 4


class Connection:
    """Every method raises OSError once the server has gone.

    With `tls`, which is an SSLContext, it starts TLS first. With `context` it can only ask for `extents`.
    """

    def __init__(self, socket, export, tls=None, context=None):
        self.socket, name = socket, export.encode()
        try:
            self._take(18)
            self.socket.sendall(struct.pack(">I", 3))  # Fixed newstyle, without padding.
            if tls:
                self._ask(START_TLS)
                self.socket = tls.wrap_socket(self.socket)
            if context:
                self._ask(STRUCTURED_REPLIES)
                query = counted(name) + struct.pack(">I", 1) + counted(context.encode())
                if CONTEXT not in self._ask(SET_CONTEXT, query):
                    raise ConnectionRefusedError(f"{context} is not offered")
            self._offer(EXPORT_NAME, name)
            self.size, _ = struct.unpack(">QH", self._take(10))
        except OSError:
            self.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def send(self, handle, kind, offset, length, fua=False, data=b""):
        header = struct.pack(">IHHQQI", 0x25609513, fua, COMMANDS.get(kind, kind), handle, offset, length)
        self.socket.sendall(header + data)

    def receive(self, read_lengths):
        """Returns the next reply's handle, errno and data. `read_lengths` is keyed by handle."""
        magic, error, handle = struct.unpack(">IIQ", self._take(16))
        assert magic == 0x67446698, "not an NBD reply"
        return handle, error, b"" if error else self._take(read_lengths.get(handle, 0))

    def extents(self, start, end, step=1 << 30):
        """Returns (offset, length, flags) for all of this range, or None if the server answers with an error."""
        found = []
        while start < end:
            self.send(0, "status", start, min(end - start, step))
            is_last = False
            while not is_last:
                magic, flags, kind, _, length = struct.unpack(">IHHQI", self._take(20))
                assert magic == 0x668E33EF, "not a structured reply"
                body, is_last = self._take(length), flags & 1
                if kind & 0x8000:
                    return None
                for length, flags in struct.iter_unpack(">II", body[4:]):
                    found.append((start, length, flags))
                    start += length
        return found

    def close(self):
        self.socket.close()

    def _offer(self, option, body):
        self.socket.sendall(b"IHAVEOPT" + struct.pack(">I", option) + counted(body))

    def _ask(self, option, body=b""):
        """Returns the types of the replies."""
        self._offer(option, body)
        kinds = []
        while ACK not in kinds:
            kind, length = struct.unpack(">12xII", self._take(20))
            text = self._take(length)
            if kind & 1 << 31:
                raise ConnectionRefusedError(text)
            kinds.append(kind)
        return kinds

    def _take(self, length):
        pieces = []
        while length:
            pieces.append(self.socket.recv(length))
            if not pieces[-1]:
                raise ConnectionResetError
            length -= len(pieces[-1])
        return b"".join(pieces)


def counted(data):
    return struct.pack(">I", len(data)) + data
