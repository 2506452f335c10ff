"""A local cluster and real Linux guests under QEMU, for the scripts in this folder.

The guest is the one that scripts/build-guest leaves in target/guest, or else in $HOLDFAST_GUEST.
"""

import atexit
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

import nbd

H = os.environ.get("HOLDFAST", os.getcwd() + "/target/release/holdfast")
GUEST = os.environ.get("HOLDFAST_GUEST", os.getcwd() + "/target/guest")
CONTROL = os.environ.get("CONTROL") == "1"
MIB, BLOCK = 1 << 20, 4096
scratch = tempfile.mkdtemp(prefix="g")
D = scratch + "/c"
children, began = [], time.time()


def say(*words):
    print(f"[{time.time() - began:5.1f} s]", *words, flush=True)


def verdict(word, status, why):
    print(f"{word}: {why}", flush=True)
    sys.exit(status)


def kept(why):
    verdict("KEPT", 0, why)


def broken(why):
    verdict("BROKEN", 1, why)


def not_reached(why):
    verdict("NOT REACHED", 2, why)


@atexit.register
def clean_up():
    for child in children:
        child.kill()
        child.wait()
    if os.environ.get("KEEP"):
        return
    if os.path.exists(D + "/cluster.toml"):
        subprocess.run([H, "local", "down", "--dir", D, "--discard-retained"], capture_output=True, check=False)
    shutil.rmtree(scratch, ignore_errors=True)


def on_error(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print(f"NOT REACHED: {error!r}"[:300], flush=True)
    clean_up()
    os._exit(2)


sys.excepthook = on_error
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def run(*words, host=1, timeout=90):
    """Runs a command as the administrator of that hypervisor would."""
    file = D + ("/cluster.toml" if host == 1 else f"/gateway{host}.toml")
    return subprocess.run(
        [H, *map(str, words)],
        env=dict(os.environ, HOLDFAST_CLUSTER=file),
        capture_output=True,
        check=False,
        text=True,
        timeout=timeout,
    )


def hf(*words, **options):
    done = run(*words, **options)
    if done.returncode:
        raise RuntimeError(f"holdfast {' '.join(map(str, words))}: {done.stderr.strip()}")
    return done.stdout.strip()


def up(*options):
    hf("local", "up", "--dir", D, "--detach", "--drives-per-server", 1, *options)


def processes():
    return json.loads(hf("local", "ps", "--json"))


def gateways():
    return sorted(it["name"] for it in processes() if it["name"].startswith("gateway"))


def pid(name):
    return next(it["pid"] for it in processes() if it["name"] == name)


def connect(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def block(tag):
    return tag.encode().ljust(15, b".").ljust(16, b"\n") * 256


def fill(uri, tag, first_mib, mibs):
    client = connect(uri)
    for at in range(first_mib, first_mib + mibs):
        client.pwrite(block(tag) * 256, at * MIB)
    client.flush()
    client.shutdown()


def census(uri, first_mib, mibs):
    """How many blocks there hold each tag."""
    client, seen = connect(uri), {}
    for at in range(first_mib, first_mib + mibs):
        data = bytes(client.pread(MIB, at * MIB))
        for start in range(0, MIB, BLOCK):
            one = data[start : start + BLOCK]
            tag = one[:15].rstrip(b".").decode("latin1")
            tag = "zeros" if not any(one) else tag if tag.isascii() and one == block(tag) else "mixed"
            seen[tag] = seen.get(tag, 0) + 1
    client.shutdown()
    return seen


def until(test, seconds, pause=0.05):
    end = time.time() + seconds
    while not (found := test()) and time.time() < end:
        time.sleep(pause)
    return found


class Qemu:
    """`disks` is what `holdfast volume qemu-args` printed."""

    def __init__(self, name, disks, incoming=False, memory="384M", cpus=1):
        self.base = base = f"{scratch}/{name}"
        command = f"""qemu-system-x86_64 -nodefaults -display none -accel tcg -smp {cpus},maxcpus={max(cpus, 2)} -m {memory}
            -object memory-backend-memfd,id=ram,size={memory},share=on -machine pc,memory-backend=ram
            -kernel {GUEST}/vmlinuz -initrd {GUEST}/initramfs -append 'console=ttyS0 quiet mitigations=off'
            -serial file:{base}.console -serial unix:{base}.shell,server=on,wait=off
            -qmp unix:{base}.qmp,server=on,wait=off -qmp unix:{base}.spare,server=on,wait=off {disks}"""
        command += f" -incoming unix:{base}.in" if incoming else ""
        self.process = subprocess.Popen(shlex.split(command), stderr=open(base + ".log", "w"))
        children.append(self.process)
        self.shell, self.heard = self.dial(".shell"), b""
        self.monitor = self.dial(".qmp").makefile("rw")
        self.qmp("qmp_capabilities")

    def log(self):
        return open(self.base + ".log").read().strip()

    def dial(self, suffix):
        link = socket.socket(socket.AF_UNIX)
        if (
            not until(lambda: self.process.poll() is not None or link.connect_ex(self.base + suffix) == 0, 30)
            or self.process.poll() is not None
        ):
            raise ConnectionError("QEMU did not start: " + self.log())
        link.settimeout(60)
        return link

    def qmp(self, name, **arguments):
        arguments = {key.replace("_", "-"): value for key, value in arguments.items()}
        print(json.dumps({"execute": name, "arguments": arguments}), file=self.monitor, flush=True)
        for line in self.monitor:
            answer = json.loads(line)
            if "error" in answer:
                raise RuntimeError(f"{name}: {answer['error']['desc']}")
            if "return" in answer:
                return answer["return"]
        raise ConnectionError("QEMU has ended: " + self.log())

    def answer(self, seconds=120):
        """The status and output of the guest's last command, or of its boot."""
        self.shell.settimeout(seconds)
        while b"@done " not in self.heard or not self.heard.endswith(b"\n"):
            more = self.shell.recv(65536)
            if not more:
                raise ConnectionError("QEMU has ended: " + self.log())
            self.heard += more
        (text, _, status), self.heard = self.heard.decode("latin1").rpartition("@done "), b""
        return int(status), text.strip()

    def sh(self, command, seconds=120):
        self.shell.sendall(command.encode() + b"\n")
        return self.answer(seconds)

    def start_migration(self, to):
        self.qmp("migrate", uri=f"unix:{to.base}.in")

    def end_migration(self, seconds=90):
        has_ended = lambda: (it := self.qmp("query-migrate")["status"]) in ("completed", "failed") and it
        return until(has_ended, seconds)

    def quit(self):
        self.process.terminate()
        self.process.wait(30)
