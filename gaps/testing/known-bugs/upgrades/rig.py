"""A local cluster that release 1 makes and a later build takes over, for the scripts in this folder."""

import atexit
import json
import os
import select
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

NEW = os.environ.get("HOLDFAST", os.getcwd() + "/target/release/holdfast")
OLD = os.environ.get("HOLDFAST_RELEASE1", "")
CONTROL = os.environ.get("CONTROL") == "1"
MIB, BLOCK = 1 << 20, 4096
scratch = tempfile.mkdtemp(prefix="u")
D = scratch + "/c"
children, folders, began = [], [scratch], time.time()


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
    if os.path.exists(D + "/cluster.toml"):
        subprocess.run([NEW, "local", "down", "--dir", D, "--discard-retained"], capture_output=True, check=False)
    for folder in [] if os.environ.get("KEEP") else folders:
        shutil.rmtree(folder, ignore_errors=True)


def on_error(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print(f"NOT REACHED: {error!r}"[:400], flush=True)
    clean_up()
    os._exit(2)


sys.excepthook = on_error
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
if not OLD:
    not_reached("set HOLDFAST_RELEASE1 to a build of commit 51c2451f")


def run(program, line, host=1, timeout=100, **env):
    """Gives the status, and all that the command printed."""
    file = D + ("/cluster.toml" if host == 1 else f"/gateway{host}.toml")
    try:
        done = subprocess.run(
            [program, *line.split()],
            env={**os.environ, "HOLDFAST_CLUSTER": file, **env},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
            check=False,
        )
    except subprocess.TimeoutExpired:
        return 124, "no answer"
    return done.returncode, (done.stdout + (done.stderr if done.returncode else "")).strip() or done.stderr.strip()


def must(program, line, **options):
    status, text = run(program, line, **options)
    if status:
        raise RuntimeError(f"holdfast {line}: {text}")
    return text


def old(line, **options):
    return must(OLD, line, **options)


def new(line, **options):
    return must(NEW, line, **options)


def up(options="", program=None):
    must(program or OLD, f"local up --dir {D} --detach {options}")


def problems(program=NEW):
    return run(program, "status")[1].split("\n\ngroups")[0]


def pid(name, program=NEW):
    return next(it["pid"] for it in json.loads(must(program, "local ps --json")) if it["name"] == name)


def spawn(program, line, log):
    children.append(
        subprocess.Popen(
            [program, *line.split()],
            stdin=subprocess.DEVNULL,
            stdout=open(f"{scratch}/{log}.log", "a"),
            stderr=subprocess.STDOUT,
        )
    )
    return children[-1]


def stop(*processes):
    for it in processes:
        it.terminate()
    for it in processes:
        it.wait()


def until(test, seconds, pause=0.3):
    end = time.time() + seconds
    while not (found := test()) and time.time() < end:
        time.sleep(pause)
    return found


def connect(uri):
    client = nbd.NBD()
    client.set_uri_allow_local_file(True)
    client.connect_uri(uri)
    return client


def block(tag, at):
    return f"{tag}@{at};".encode().ljust(32, b".") * 128


def fill(uri, tag, first_mib, mibs):
    client = connect(uri)
    for start in range(first_mib * MIB, (first_mib + mibs) * MIB, MIB):
        client.pwrite(b"".join(block(tag, at) for at in range(start, start + MIB, BLOCK)), start)
    client.flush()
    client.shutdown()


def census(uri, first_mib, mibs, seconds=30):
    """How many blocks there hold each tag, as text. A stalled cluster gives "no answer"."""
    tool = os.path.dirname(os.path.abspath(__file__)) + "/../lib/nbdio.py"
    try:
        done = subprocess.run(
            [sys.executable, tool, "check", uri, str(first_mib), str(mibs)],
            capture_output=True,
            text=True,
            timeout=seconds,
            check=False,
        )
    except subprocess.TimeoutExpired:
        return "no answer"
    return done.stdout.partition("content: ")[2].strip() or done.stderr.strip().splitlines()[-1]


def all_of(tag, mibs):
    return str({tag: mibs * 256})


class Guest:
    """A QEMU block layer that stays open, and redials as the printed settings have it do."""

    def __init__(self, uri):
        name, path = uri.removeprefix("nbd+unix:///").split("?socket=")
        disk = f"driver=nbd,server.type=unix,server.path={path},export={name},reconnect-delay=86400"
        self.process = subprocess.Popen(
            ["qemu-io", "-t", "writeback", "--image-opts", disk],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        children.append(self.process)
        self.answer(30)

    def answer(self, seconds):
        heard = b""
        while not heard.endswith(b"qemu-io> "):
            if not select.select([self.process.stdout], [], [], seconds)[0]:
                return "no answer"
            if not (more := self.process.stdout.read(4096)):
                raise RuntimeError(f"qemu-io has ended: {heard}")
            heard += more
        return heard.decode().removesuffix("qemu-io> ").strip() or "ok"

    def do(self, command, seconds=40):
        self.process.stdin.write(command.encode() + b"\n")
        return self.answer(seconds)


class Machine:
    """A QEMU with no operating system. Its monitor makes the requests. `disk` is what `volume qemu-args` printed."""

    def __init__(self, name, disk, incoming=False):
        self.base = base = f"{scratch}/{name}"
        command = f"qemu-system-x86_64 -nodefaults -display none -accel tcg -m 32M -qmp unix:{base}.qmp,server=on,wait=off {disk}"
        command += f" -incoming unix:{base}.in" if incoming else ""
        self.process = subprocess.Popen(
            ["stdbuf", "-o0", *shlex.split(command)],
            stdin=subprocess.DEVNULL,
            stdout=open(base + ".log", "w"),
            stderr=subprocess.STDOUT,
        )
        children.append(self.process)
        self.output, link = open(base + ".log"), socket.socket(socket.AF_UNIX)
        until(lambda: self.process.poll() is not None or link.connect_ex(base + ".qmp") == 0, 30, 0.1)
        link.settimeout(40)
        self.monitor = link.makefile("rw")
        try:
            self.qmp("qmp_capabilities")
        except OSError:
            raise ConnectionError("QEMU did not start: " + self.output.read().strip()) from None

    def qmp(self, name, arguments=None):
        if arguments is None:
            arguments = {}
        print(json.dumps({"execute": name, "arguments": arguments}), file=self.monitor, flush=True)
        for answer in map(json.loads, self.monitor):
            if "error" in answer:
                raise RuntimeError(f"{name}: {answer['error']['desc']}")
            if "return" in answer:
                return answer["return"]
        raise ConnectionError("QEMU has ended")

    def do(self, command):
        line = f'qemu-io -d vda/virtio-backend "{command}"'
        return (self.qmp("human-monitor-command", {"command-line": line}) + self.output.read()).strip() or "ok"

    def migrate(self, to):
        self.qmp("migrate", {"uri": f"unix:{to.base}.in"})
        has_left = until(lambda: self.qmp("query-migrate")["status"] == "completed", 40)
        return has_left and until(lambda: to.qmp("query-status")["status"] != "inmigrate", 20)
