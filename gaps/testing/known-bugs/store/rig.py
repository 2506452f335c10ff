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
    def __init__(self, *options):
        self.scratch = tempfile.mkdtemp()
        self.dir = self.scratch + "/c"
        self.children, self.owner = [], os.getpid()
        os.environ["HOLDFAST_CLUSTER"] = self.dir + "/cluster.toml"
        atexit.register(self.remove)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        up = self.run("local", "up", "--dir", self.dir, "--detach", *options)
        if up.returncode:
            not_reached("no cluster: " + up.stdout[-300:])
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


def places(drive, tag):
    """Where the drive has blocks with this tag: {offset in the volume: [offsets in the file]}."""
    found, prefix = collections.defaultdict(list), f"{tag}@".encode()
    with open(drive, "rb") as file:
        for at in range(0, os.path.getsize(drive), 8 * M):
            data = file.read(8 * M)
            for i in range(0, len(data), K):
                if data.startswith(prefix, i):
                    offset = int(data[i + len(prefix) : i + 32].split(b";")[0])
                    if data[i : i + K] == block(tag, offset):
                        found[offset].append(at + i)
    return found


def rot(drive, positions):
    with open(drive, "r+b", buffering=0) as file:
        for at in positions:
            os.pwrite(file.fileno(), b"rot", at + 1000)


def three_drives(*options, size="256M"):
    """Three racks of one simulated drive each. Returns the cluster, its servers and their drives."""
    cluster = Cluster("--drive-kind", "sim", "--drives-per-server", 1, "--drive-size", size, *options)
    servers = cluster.servers()
    return cluster, servers, cluster.drives(*servers)


def last_write(cluster, uri, tag, faults=None, then=lambda handle: None):
    """Writes block 0 and flushes. The servers and the gateway lose power as soon as the flush has succeeded."""
    if faults is None:
        faults = {}
    ps, servers = cluster.ps(), cluster.servers()
    drives, handle = cluster.drives(*servers), connect(uri)
    managers = [it["pid"] for it in ps.values() if it["role"] == "manager"]
    handle.pwrite(handle.pread(K, 0), 0)
    handle.flush()
    time.sleep(2)
    # Slow drives keep any later write from following it. Paused managers drop no copy for that.
    for pid in managers:
        os.kill(pid, signal.SIGSTOP)
    for drive in drives:
        cluster.faults(drive, delay_micros=100_000, **faults.get(drive, {}))
    time.sleep(0.05)
    handle.pwrite(block(tag, 0), 0)
    handle.flush()
    for name in servers:
        os.kill(ps[name]["pid"], signal.SIGSTOP)
    cluster.must("local", "power-cut", "gateway1", *servers)
    for pid in managers:
        os.kill(pid, signal.SIGCONT)
    for drive in drives:
        cluster.faults(drive)
    say(f"block 0 was written as '{tag}' and flushed, and then the power went")


def read_when_served(uri, offsets, seconds):
    deadline = time.time() + seconds
    while (left := int(deadline - time.time())) > 0:
        if seen := read(uri, offsets, left):
            return seen
        time.sleep(1)


class Image:
    """Where a stopped drive keeps its own structures, as crates/core/store/README.md lays them out."""

    def __init__(self, cluster, drive):
        self.layout, self.bytes = cluster.json("drive", "inspect", drive)["layout"], open(drive, "rb").read()
        self.blocks, self.slot = self.layout["blocks"], max((0, 1), key=lambda it: self.number(it, 140))

    def number(self, at, byte):
        return int.from_bytes(self.bytes[at * K + byte : at * K + byte + 8], "little")

    def pages(self):
        """Both copies of each page that is in use."""
        levels, found = self.layout["levels"], {}
        count, top = levels[-1]["end"], levels[-1]
        refs = {top["start"] + i: self.number(self.slot, 1192 + 8 * i) for i in range(count - top["start"])}
        for level, below in zip(levels[::-1], [*levels[-2::-1], None]):
            for page in range(level["start"], level["end"]):
                if not refs.get(page):
                    continue
                at = (refs[page] & 1) * count + page
                found[page] = (15 + at, self.blocks - 2 - 2 * count + at)
                if below:
                    first = below["start"] + 512 * (page - level["start"])
                    refs |= {
                        it: self.number(15 + at, 8 * (it - first))
                        for it in range(first, min(first + 512, below["end"]))
                    }
        return found

    def journal(self):
        """The blocks that a recovery replays, in order."""
        ring, start = self.layout["journal"], self.number(self.slot, 148)
        live = [at for at in range(ring["start"], ring["end"]) if start <= self.number(at, 24) < 1 << 63]
        return sorted(live, key=lambda at: self.number(at, 24))


def garble(drive, blocks):
    with open(drive, "r+b", buffering=0) as file:
        for at in blocks:
            os.pwrite(file.fileno(), b"rot" * 20, at * K + 40)
