"""Copies between raw files and NBD URIs with qemu-img, which also does all the cryptography.

Invariant: no format is guessed, and a passphrase reaches neither a disk nor a command line.
"""

from typing import Any, NamedTuple

from castellan import key_manager
from cinder.image import image_utils
from cinder.volume import volume_utils
from oslo_concurrency import processutils
from oslo_config import cfg

from ..connection import address_of

SECRET = ("--object", "secret,id=key,file=/dev/stdin")


class Luks(NamedTuple):
    passphrase: str
    options: str

    @classmethod
    def of(cls, context: Any, volume: Any) -> "Luks":
        encryption = volume_utils.check_encryption_provider(volume, context)
        key = key_manager.API(cfg.CONF).get(context, encryption["encryption_key_id"])
        # For XTS, cryptsetup's users count both keys, and QEMU only one.
        bits = 256 if encryption["key_size"] == 512 else encryption["key_size"]
        cipher = image_utils.decode_cipher(encryption["cipher"], bits)
        options = "cipher-alg={cipher_alg},cipher-mode={cipher_mode},ivgen-alg={ivgen_alg}".format(**cipher)
        # Nova derives the same passphrase.
        return cls(key.get_encoded().hex(), options)

    def format(self, uri: str) -> None:
        """Writes only the header. The guest gets all that follows it, whatever size is named here."""
        options = f"key-secret=key,{self.options}"
        _qemu_img("create", *SECRET, "-f", "luks", "-o", options, uri, "0", passphrase=self.passphrase)


def write(file: str, uri: str, luks: Luks | None) -> None:
    address = address_of(uri)
    socket, export = address["socket"].replace(",", ",,"), address["export"]
    layer = "driver=luks,key-secret=key" if luks else "driver=raw"
    target = f"{layer},file.driver=nbd,file.server.type=unix,file.server.path={socket},file.export={export}"
    options = ("-n", "-W", "-t", "writeback", "-f", "raw", "--target-image-opts")
    _qemu_img(
        "convert", *(SECRET if luks else ()), *options, file, target, passphrase=luks.passphrase if luks else None
    )


def read(uri: str, file: str) -> None:
    _qemu_img("convert", "-f", "raw", "-O", "raw", uri, file)


def _qemu_img(*arguments: str, passphrase: str | None = None) -> None:
    processutils.execute("qemu-img", *arguments, process_input=passphrase)
