"""A volume as a Python file, for Cinder's own backups and its migrations between back ends."""

import contextlib
import io
import os
from collections.abc import Iterator
from typing import Any

import nbd
from os_brick.initiator import connector, initiator_connector

from ..connection import PROTOCOL, Address

LARGEST_REQUEST = 4 << 20


def register() -> None:
    """os-brick has no entry point for this."""
    connector.get_connector_mapping()[PROTOCOL.upper()] = f"{__name__}.{Connector.__name__}"


class VolumeFile(io.RawIOBase):
    """It takes whole sectors. No read or write is short but at the end, as Cinder assumes. Zeros take no space."""

    def __init__(self, address: Address) -> None:
        self._position, self._is_dirty, self._nbd = 0, False, nbd.NBD()
        # Its user has been told that what it wrote may be lost.
        self.has_failed = False
        self._nbd.set_export_name(address["export"])
        self._nbd.connect_unix(address["socket"])
        self._size = int(self._nbd.get_size())

    def __fspath__(self) -> str:
        """Cinder asks only so that it can run cryptsetup."""
        raise io.UnsupportedOperation("a retype cannot change the encryption of a Holdfast volume; copy it in a guest")

    def readable(self) -> bool:
        return True

    writable = seekable = readable

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self._size}[whence]
        return self._position

    def readinto(self, buffer: Any) -> int:
        view = memoryview(buffer)[: max(self._size - self._position, 0)]
        for start in range(0, len(view), LARGEST_REQUEST):
            part = view[start : start + LARGEST_REQUEST]
            part[:] = self._nbd.pread(len(part), self._position)
            self._position += len(part)
        return len(view)

    def write(self, data: Any) -> int:
        self._is_dirty = True
        for start in range(0, len(data), LARGEST_REQUEST):
            part = bytes(data[start : start + LARGEST_REQUEST])
            with self._reporting():
                if part == bytes(len(part)):
                    self._nbd.zero(len(part), self._position)
                else:
                    self._nbd.pwrite(part, self._position)
            self._position += len(part)
        return len(data)

    def flush(self) -> None:
        if self._is_dirty:
            with self._reporting():
                self._nbd.flush()
            self._is_dirty = False

    @contextlib.contextmanager
    def _reporting(self) -> Iterator[None]:
        try:
            yield
        except nbd.Error:
            self.has_failed = True
            raise

    def close(self) -> None:
        try:
            super().close()
        finally:
            if self._nbd.aio_is_ready():
                self._nbd.shutdown()


class Connector(initiator_connector.InitiatorConnector):
    @staticmethod
    def get_connector_properties(root_helper: str, *args: Any, **kwargs: Any) -> dict[str, Any]:
        return {}

    def connect_volume(self, connection_properties: Address) -> dict[str, VolumeFile]:
        return {"path": VolumeFile(connection_properties)}

    def disconnect_volume(
        self, connection_properties: Address, device_info: Any, force: bool = False, ignore_errors: bool = False
    ) -> None:
        """If this raises, Cinder never ends the attachment. But a loss that it has not heard of must be raised."""
        if device_info:
            file = device_info["path"]
            with contextlib.suppress(nbd.Error) if ignore_errors or file.has_failed else contextlib.nullcontext():
                file.close()

    def check_valid_device(self, path: VolumeFile, run_as_root: bool = True) -> bool:
        return not path.closed

    def get_volume_paths(self, connection_properties: Address) -> list[str]:
        return []

    def get_search_path(self) -> None:
        return None

    def get_all_available_volumes(self, connection_properties: Address | None = None) -> list[str]:
        return []

    def extend_volume(self, connection_properties: Address) -> int:
        raise NotImplementedError
