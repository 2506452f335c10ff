"""Runs commands for the benchmarks. One that fails ends the benchmark, with its error."""

import json
import subprocess


def spawn(command):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    return subprocess.Popen(list(map(str, command)), **pipes)


def finish(process):
    out, err = process.communicate()
    if process.returncode:
        raise SystemExit(f"{process.args[:8]} failed:\n{err}")
    return out.strip()


def output(command):
    return finish(spawn(command))


def fio(uris, *options):
    jobs = [word for uri in uris for word in ("--name=job", f"--uri={uri}")]
    return ["fio", "--ioengine=nbd", "--output-format=json", "--group_reporting", *options, *jobs]


def flood_rate(text):
    """In MiB/s, of reads and writes together."""
    job = json.loads(text[text.index("{") :])["jobs"][0]
    return round((job["read"]["bw_bytes"] + job["write"]["bw_bytes"]) / 2**20)
