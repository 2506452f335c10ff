"""Which managers are believed.

Invariant: revocations are only ever added, each as an empty file that is named after its serial. So neither a restart,
nor a manager that has not heard of one, brings a credential back.
"""

import re
import ssl
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509

AUTHORITY = re.compile("-----BEGIN HOLDFAST AUTHORITY-----.*?-----END HOLDFAST AUTHORITY-----", re.DOTALL)


class Trust:
    def __init__(self, credential: str, folder: str) -> None:
        self.credential, self._folder = Path(credential), Path(folder)

    def revoke(self, serials: Iterable[str]) -> None:
        self._folder.mkdir(parents=True, exist_ok=True)
        for serial in serials:
            if not (file := self._file(int(serial, 16))).exists():
                file.touch()

    def tls(self) -> ssl.SSLContext:
        """The file is read each time, so a rotated credential needs no restart."""
        found = AUTHORITY.findall(self.credential.read_text())
        authorities = [ssl.PEM_cert_to_DER_cert(it.replace("HOLDFAST AUTHORITY", "CERTIFICATE")) for it in found]
        # Each has endorsed the next, so an earlier one would vouch for one that is revoked.
        first = max((at + 1 for at, it in enumerate(authorities) if self.is_revoked(it)), default=0)
        if not authorities[first:]:
            raise ValueError("its authority has been revoked" if authorities else "it names no authority")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(cadata=b"".join(authorities[first:]))
        tls.load_cert_chain(self.credential)
        return tls

    def is_revoked(self, certificate: bytes) -> bool:
        return self._file(x509.load_der_x509_certificate(certificate).serial_number).exists()

    def _file(self, serial: int) -> Path:
        return self._folder / f"{serial:016x}"
