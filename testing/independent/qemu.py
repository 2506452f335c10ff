"""A Linux guest under a real QEMU, from the image that scripts/build-guest makes."""

import json
import os
import socket
import subprocess
from pathlib import Path
from typing import Any

from cluster import PATIENCE, wait_until

IMAGE = Path(os.environ.get("HOLDFAST_GUEST", Path(__file__).parents[2] / "target/guest"))


class Qemu:
    """Its methods raise TimeoutError if it hangs, and ConnectionError if it has ended."""

    def __init__(self, base: Path, devices: list[str], incoming: bool) -> None:
        self.base, self.address, self.heard = base, f"unix:{base}.in", b""
        words = f"""qemu-system-x86_64 -nodefaults -display none -accel tcg -smp 1,maxcpus=2 -m 384M
            -object memory-backend-memfd,id=ram,size=384M,share=on -machine pc,memory-backend=ram
            -kernel {IMAGE}/vmlinuz -initrd {IMAGE}/initramfs -serial file:{base}.console
            -serial unix:{base}.shell,server=on,wait=off -qmp unix:{base}.qmp,server=on,wait=off""".split()
        # A kernel that clears each new page would mark it as changed, and so hide a gateway that does not.
        words += ["-append", "console=ttyS0 quiet mitigations=off init_on_alloc=0"]
        words += [*devices, *["-incoming", self.address] * incoming]
        with open(f"{base}.log", "w") as log:
            self.process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.shell, self.monitor = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)

    def connect(self) -> None:
        wait_until(lambda: not self.shell.connect_ex(f"{self.base}.shell"), "QEMU's serial port")
        wait_until(lambda: not self.monitor.connect_ex(f"{self.base}.qmp"), "QEMU's monitor")
        self.answers = self.monitor.makefile()
        self.ask("qmp_capabilities")

    def ask(self, command: str, **arguments: object) -> Any:
        arguments = {key.replace("_", "-"): value for key, value in arguments.items()}
        self.monitor.settimeout(PATIENCE)
        self.monitor.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        for answer in map(json.loads, self.answers):
            assert "error" not in answer, f"{command}: {answer}"
            if "return" in answer:
                return answer["return"]
        raise ConnectionError("QEMU has ended")

    def await_event(self, name: str) -> None:
        """It must come after the last answer."""
        if not any(json.loads(line).get("event") == name for line in self.answers):
            raise ConnectionError("QEMU has ended")

    def tell(self, command: str) -> None:
        self.shell.sendall(f"{command}\n".encode())

    def hear(self, seconds: float = 2 * PATIENCE) -> str:
        """What the guest's last command printed, or its boot."""
        self.shell.settimeout(seconds)
        while b"@done " not in self.heard or not self.heard.endswith(b"\n"):
            if not (more := self.shell.recv(1 << 16)):
                raise ConnectionError("QEMU has ended")
            self.heard += more
        text, self.heard = self.heard.decode("latin1"), b""
        return text.rpartition("@done ")[0].strip()

    def run(self, command: str) -> str:
        self.tell(command)
        return self.hear()

    def end(self) -> None:
        self.process.kill()
        self.process.wait()
        self.shell.close()
        self.monitor.close()
