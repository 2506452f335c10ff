"""Flips trial switches in a running cluster."""
import json, os, pathlib, re, statistics, subprocess, sys, time
import clusters
from clusters import Cluster
from commands import output
H, R = "target/release/holdfast", "target/release/holdfast-roofline"
SMALL = len(sys.argv) > 1
BITS = dict(base=[], nonap=[0], gather=[1], p64=[2], p16=[3], frame=[4], sndbuf=[5], staff=[0,6], nogate=[0,7], t16=[0,8], spin=[0,6,9], cubic=[10])
def flip(name): pathlib.Path("/tmp/reads-trial").write_text(str(sum(1 << b for b in BITS[name])))
def cpu(ps):
    return {(p["role"][0], t): sum(map(int, (t/"stat").read_text().rpartition(")")[2].split()[11:13])) for p in ps for t in pathlib.Path(f"/proc/{p['pid']}/task").iterdir()}
def table(c, rows):
    ps = [p for p in c.ask("local", "ps") if p["role"] in ("gateway", "server")]
    for title, run, names in rows:
        got = {n: [] for n in ["base", *names.split()]}
        for _ in range(1 if SMALL else 3):
            for n in got:
                flip(n); a, t = cpu(ps), time.time(); v = run(); b, t = cpu(ps), time.time() - t
                got[n].append((v, [round(sum(b[k]-a.get(k,0) for k in b if k[0]==r)/t/10) for r in "gs"]))
        print(title, *(f"{n}={'/'.join(str(round(v)) for v,_ in x)}c{x[-1][1][0]},{x[-1][1][1]}" for n, x in got.items()), flush=True)
    return ps
def roof(u, op, kib, d, f, ms=400):
    def run():
        r = json.loads(output([R, u, f"--operation={op}", f"--kib={kib}", f"--depth={d}", f"--duration={ms}ms", *f]))
        return r["p50"] if d == 1 else r["rate"] / (1000 if kib == 4 else 1)
    return run
flip("base")
with Cluster.up(H, "/dev/shm", "--drive-size=512M", "--encryption=always") as c:
    us = c.add_volumes([f"v{n}" for n in range(5)], "--size=128M")
    clusters.fill(us); clusters.age(us, "1M" if SMALL else "128M"); time.sleep(2)
    rows = [(f"{op}{kib}x{d}{'V' if f else 'N'}", roof(us[0], op, kib, d, f), names + (" sndbuf" if not f and op == "read" and d > 1 else ""))
        for op, kib, d, names in [("read",4,1,"spin"),("read",4,128,"nonap nogate t16 spin"),("write",4,128,"nonap nogate t16 spin"),("write",1024,8,"frame staff nogate spin cubic"),("read",1024,8,"gather p64 p16 frame spin cubic")] for f in ([], ["--vhost-user"])]
    ps = table(c, rows[:1] if SMALL else rows)
    flip("nonap")
    for op, kib, d, role in [("read",4,128,"gateway"),("read",1024,8,"gateway"),("write",1024,8,"server"),("write",1024,8,"gateway")][:1 if SMALL else 9]:
        p = subprocess.Popen(["perf","record","-q","-o","/tmp/reads-p","-p",",".join(str(p["pid"]) for p in ps if p["role"]==role),"--","sleep","1.8"])
        roof(us[0], op, kib, d, ["--vhost-user"], 1500)(); p.wait()
        out = output(["perf","report","-i","/tmp/reads-p","--sort","sym","--stdio"])
        print(op, kib, role, *(f"{a}:{b.strip()[-24:]}" for a, b in re.findall(r"(\d+\.\d)\d%\s+\[.\] (.*?)(?:  |$)", out, re.M)[:22]), flush=True)
def fio(us, opts):
    def run():
        out = output(["fio","--output-format=json","--ioengine=nbd","--group_reporting","--refill_buffers","--randrepeat=0","--time_based","--runtime=1",*["--"+o for o in opts.split()],*[w for u in us for w in ("--name=j", f"--uri={u}")]])
        j = json.loads(out[out.index("{"):])["jobs"][0]
        return (j["read"]["iops"] + j["write"]["iops"]) / (1 if "1m" in opts else 1000)
    return run
with Cluster.up(H, "/dev/shm", f"--drive-size={256 if SMALL else 2048}M") as c:
    us = c.add_volumes([f"v{n}" for n in range(16)], f"--size={8 if SMALL else 192}M"); clusters.fill(us)
    table(c, [("fio-stream", fio(us[:1], "rw=write bs=1m iodepth=8"), "frame spin cubic"), ("fio-read", fio(us, "rw=randread bs=4k iodepth=16"), "nonap nogate spin"), ("fio-deep", fio(us[:1], "rw=randwrite bs=4k iodepth=128"), "nonap"), ("fio-flood", fio(us, "rw=randwrite bs=4k iodepth=32"), "nonap nogate")][:1 if SMALL else 9])
