"""A local cluster of real processes, handled through its commands, signals, drive files and NBD."""

import atexit
import collections
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import nbd

H = os.environ.get("HOLDFAST", os.path.join(os.getcwd(), "target/release/holdfast"))
CONTROL = bool(os.environ.get("CONTROL"))
K, M, T0 = 4096, 1 << 20, time.time()


def say(*words):
    print("[%5.1f]" % (time.time() - T0), *words, flush=True)


def end(word, status, text):
    print(f"{word}: {text}", flush=True)
    sys.exit(status)


def kept(text):
    end("KEPT", 0, text)


def broken(text):
    end("BROKEN", 1, text)


def not_reached(text):
    end("NOT REACHED", 2, text)


def until(test, seconds, pause=0.2):
    deadline = time.time() + seconds
    while not (found := test()) and time.time() < deadline:
        time.sleep(pause)
    return found


def block(tag, offset):
    return f"{tag}@{offset};".encode().ljust(32, b".") * 128


def tag_of(data, offset):
    if not any(data[:64]):
        return "zeros" if not any(data) else "garbage"
    tag = bytes(data[:24]).split(b"@")[0].decode("latin1")
    return tag if data == block(tag, offset) else "garbage"


class Cluster:
    def __init__(self, *options, waits=True):
        self.scratch = tempfile.mkdtemp()
        self.dir = self.scratch + "/c"
        self.children, self.owner = [], os.getpid()
        os.environ["HOLDFAST_CLUSTER"] = self.dir + "/cluster.toml"
        atexit.register(self.remove)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        self.starter = subprocess.Popen(
            [H, "local", "up", "--dir", self.dir, "--detach", *options],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.children.append(self.starter)
        if not waits:
            return
        said = self.starter.communicate()[0]
        if self.starter.returncode:
            not_reached("no cluster: " + said[-300:])
        self.must("wait", "control-plane", "--timeout", "60s")

    def remove(self):
        if os.getpid() != self.owner:
            return
        for child in self.children:
            child.kill()
        if os.path.exists(self.dir + "/cluster.toml"):
            self.signal(signal.SIGCONT, *self.ps())
            self.run("local", "down", "--discard-retained")
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.scratch, ignore_errors=True)

    def run(self, *words, seconds=150):
        try:
            return subprocess.run(
                [H, *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=seconds,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, 124, "it did not return")

    def show(self, *words, **more):
        done = self.run(*words, **more)
        say("holdfast", *words, "->", done.returncode, done.stdout.strip().replace(self.dir + "/", "")[-900:])
        return done

    def must(self, *words):
        done = self.run(*words)
        if done.returncode:
            not_reached(f"`{' '.join(map(str, words))}` failed: {done.stdout.strip()[-400:]}")
        return done.stdout

    def json(self, *words):
        return json.loads(subprocess.run([H, *words, "--json"], capture_output=True, check=False).stdout or "null")

    def ps(self):
        return {it["name"]: it for it in self.json("local", "ps")}

    def servers(self, rack=None):
        return [n for n, it in self.ps().items() if it["role"] == "server" and rack in (None, it["rack"])]

    def drives(self, *servers):
        ps = self.ps()
        return [d for s in servers for d in ps[s]["drives"]]

    def problems(self):
        return self.run("status").stdout.split("\n\n")[0].replace(self.dir + "/", "")

    def healthy(self, seconds=90):
        return not self.run("wait", "healthy", "--timeout", f"{seconds}s").returncode

    def log(self, name):
        return open(f"{self.dir}/logs/{name}.log", errors="replace").read()

    def signal(self, number, *names):
        ps = self.ps()
        for name in names:
            try:
                if ps[name]["pid"]:
                    os.kill(ps[name]["pid"], number)
            except ProcessLookupError:
                pass

    def start(self, *names):
        """Does not wait for the cluster to serve."""
        child = subprocess.Popen([H, "local", "start", *names], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.children.append(child)
        until(lambda: all(it["pid"] for n, it in self.ps().items() if n in names or not names), 30, 0.05)

    def faults(self, drive, **faults):
        with open(drive + ".new", "w") as file:
            json.dump(faults, file)
        os.replace(drive + ".new", drive + ".faults")

    def volume(self, name, size, *options):
        self.must("volume", "create", name, "--size", size, *options)
        return self.uri(name)

    def uri(self, name):
        return re.search(r"nbd\S+", self.must("volume", "uri", name))[0]


def connect(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def within(seconds, work):
    """Runs `work` in a child, and returns its result, or None if it takes too long."""
    reader, writer = os.pipe()
    if not (pid := os.fork()):
        signal.alarm(seconds)
        try:
            os.write(writer, json.dumps(work()).encode())
        except Exception as error:
            print("client:", error, flush=True)
        os._exit(0)
    os.close(writer)
    with os.fdopen(reader) as file:
        text = file.read()
    os.waitpid(pid, 0)
    return json.loads(text) if text else None


def fill(uri, tag, first, mibs, seconds=90):
    def work():
        handle = connect(uri)
        for m in range(first, first + mibs):
            handle.pwrite(b"".join(block(tag, m * M + i * K) for i in range(256)), m * M)
        handle.flush()
        handle.shutdown()
        return True

    return within(seconds, work)


def read(uri, offsets, seconds=60):
    """Counts what the blocks at these offsets hold."""

    def work():
        handle, seen = connect(uri), collections.Counter()
        for offset in offsets:
            try:
                seen[tag_of(handle.pread(K, offset), offset)] += 1
            except nbd.Error as error:
                seen[str(error.errno)] += 1
        handle.shutdown()
        return seen

    return within(seconds, work)


def panics(cluster):
    """Each process's first panic."""
    found = {name: re.search(r"panicked at (.*\n.*)", cluster.log(name)) for name in cluster.ps()}
    return {name: it[1].replace("\n", " ") for name, it in found.items() if it}


def reload_with(cluster, server, drives):
    """Changes the list of drives in a server's file of settings, and reloads the server."""
    path = f"{cluster.dir}/config/{server}.toml"
    text = re.sub(r"drive = \[.*?\]", "drive = " + json.dumps(drives), open(path).read(), flags=re.DOTALL)
    with open(path, "w") as file:
        file.write(text)
    cluster.signal(signal.SIGHUP, server)


QUIET = ["--set", "server.poll=0s", "--set", "gateway.poll=0s"]
