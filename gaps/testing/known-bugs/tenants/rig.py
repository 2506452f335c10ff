"""What the scripts in this folder share: a local cluster, its API under any credential, and the verdicts."""

import atexit
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback

HOLDFAST = os.environ.get("HOLDFAST", os.getcwd() + "/target/release/holdfast")
CONTROL = bool(os.environ.get("CONTROL"))
MIB, GIB = 1 << 20, 1 << 30
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f} s]", *words, flush=True)


def verdict(word, status, why):
    atexit._run_exitfuncs()
    print(f"{word}: {why}", flush=True)
    os._exit(status)


def kept(why):
    verdict("KEPT", 0, why)


def broken(why):
    verdict("BROKEN", 1, why)


def not_reached(why):
    verdict("NOT REACHED", 2, why)


def unexpected(kind, error, trace):
    traceback.print_exception(error)
    not_reached(f"{kind.__name__}: {str(error)[:300]!r}")


sys.excepthook = unexpected
signal.signal(signal.SIGTERM, lambda *_: not_reached("stopped"))


def until(holds, seconds=30):
    end = time.monotonic() + seconds
    while not (outcome := holds()) and time.monotonic() < end:
        time.sleep(0.1)
    return outcome


class Cluster:
    def __init__(self, options=""):
        self.scratch = tempfile.mkdtemp()
        self.dir = self.scratch + "/c"
        atexit.register(self.remove)
        self.run(f"local up --dir {self.dir} --detach --drives-per-server 1 --drive-size 512M {options}")
        with open(self.dir + "/cluster.toml", "rb") as file:
            self.managers = [it["http"] for it in tomllib.load(file)["managers"]]

    def remove(self):
        if not os.environ.get("KEEP"):
            self.attempt("local down --discard-retained")
            shutil.rmtree(self.scratch, ignore_errors=True)

    def attempt(self, line, who=None, **more):
        env = os.environ | {"HOLDFAST_CLUSTER": self.dir + "/cluster.toml"}
        if who:
            env["HOLDFAST_CREDENTIAL"] = self.pem(who)
        return subprocess.run([HOLDFAST, *line.split()], env=env, capture_output=True, text=True, **more, check=False)

    def run(self, line, who=None, **more):
        done = self.attempt(line, who, **more)
        if done.returncode:
            raise RuntimeError(f"`holdfast {line}` failed: {done.stderr.strip()}")
        return done.stdout.strip()

    def ask(self, line, who=None):
        return json.loads(self.run(line + " --json", who))

    def pem(self, who):
        return f"{self.dir}/credentials/{who}.pem"

    def pids(self):
        return {it["name"]: it["pid"] for it in self.ask("local ps")}

    def dead(self):
        return sorted(name for name, pid in self.pids().items() if not pid)

    def panics(self):
        found = subprocess.run(
            ["grep", "-rh", "-A1", "panicked", self.dir, "--include=*.log"], capture_output=True, text=True, check=False
        )
        return found.stdout.strip()

    def tenant(self, name, quota=""):
        self.run(f"project create {name} {quota}")
        self.run(f"credential issue project {name} --project {name}")
        return Api(self, "project-" + name)


class Api:
    """api(METHOD, PATH, BODY) gives the status and the answer. The status is 0 if there was none."""

    def __init__(self, cluster, who, manager=0):
        self.tls = ssl.create_default_context(cafile=cluster.dir + "/authority/ca.pem")
        self.tls.load_cert_chain(cluster.pem(who))
        self.address, self.connection, self.used = cluster.managers[manager], None, 0

    def __call__(self, method, path, body=None, headers=None):
        if headers is None:
            headers = {}
        if not self.connection or time.monotonic() - self.used > 2:
            self.connection = http.client.HTTPSConnection(self.address, context=self.tls, timeout=20)
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        try:
            self.connection.request(method, "/v1/" + path, text, {"content-type": "application/json"} | headers)
            response = self.connection.getresponse()
            answer, self.used = json.loads(response.read()), time.monotonic()
            return response.status, answer
        except (OSError, http.client.HTTPException) as error:
            self.connection = None
            return 0, {"message": repr(error)}

    def must(self, *request):
        status, answer = self(*request)
        if status != 200:
            raise RuntimeError(f"{request[:2]} got {status}: {answer}")
        return answer
