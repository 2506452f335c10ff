#!/usr/bin/env python3
"""matrix.py BINARY SHARDS LANES THRESHOLD...   Rows: Harrowgate's load (p50/p99/busy/cores), then floods."""
import sys,os,json,time,re,urllib.request,subprocess as sp,pathlib
root=pathlib.Path(__file__).resolve().parent.parent
sys.path.insert(0,str(root/"scripts"))
import clusters
from commands import *
binary,shards,lanes,*modes=sys.argv[1:]
tool=str(root/"target/release/holdfast"); switch=pathlib.Path(f"/dev/shm/loops-switch{os.getpid()}"); switch.write_text("9"); os.environ["TRIAL_FILE"]=str(switch)
with clusters.Cluster.up(binary,"/dev/shm","--drives-per-server",12,"--drive-size","320M","--shards-per-server",shards,"--encryption=always",f"--set=gateway.lanes={lanes}") as c:
    uris=c.add_volumes([f"db{n}" for n in range(150)],"--size","16M"); one=c.add_volumes(["flood"],"--size","128M")
    clusters.fill(uris+one); clusters.age(uris,"16M")
    ps=[p for p in c.ask("local","ps") if p["role"] in("server","gateway")]
    def busy(): return [sum(map(float,re.findall(r"^holdfast_busy_seconds_total\S* (.+)$",urllib.request.urlopen(f"http://{p['metrics']}/metrics").read().decode(),re.M))) for p in ps]
    def cpu(): return sum(sum(map(int,open(f"/proc/{p['pid']}/stat").read().split()[13:15])) for p in ps)/100
    def h():
        r=spawn([tool,"bench",*uris,"--force","--no-fill","--json","--duration=3s","--shape=uniform","--rate=20000","--clean-flushes=420","--reads=0","--threads=4"])
        time.sleep(1.4); t,b,u=time.time(),busy(),cpu(); time.sleep(2.2); t=time.time()-t; b=[(y-x)/t for x,y in zip(b,busy())]; u=(cpu()-u)/t
        j=json.loads(finish(r)); g=sum(x for x,p in zip(b,ps) if p["role"]=="gateway")
        return f"{j['commit']['p50_us']}/{j['commit']['p99_us']} b{sum(b)-g:.1f}+{g:.1f} c{u:.0f}"
    def f(u,*o): return flood_rate(output(fio(u,*o,"--time_based","--runtime=1500ms","--ramp_time=500ms")))
    def mode(m): switch.write_text(m)
    print(f"S{shards} L{lanes} {binary[-40:-16]}"); time.sleep(2)
    rows={m:[] for m in modes}
    for m in modes*2: mode(m); rows[m].append(h())
    for name,u,o,k in [("r1",one,"randread 4k 128",256),("R1",one,"read 1m 8",1),("r8",uris[:8],"randread 4k 32",256),("W1",one,"write 1m 8",1),("w1",one,"randwrite 4k 128",256),("w16",uris[:16],"randwrite 4k 32",256)]:
        rw,bs,d=o.split()
        for m in modes[:2]: mode(m); v=f(u,f"--rw={rw}",f"--bs={bs}",f"--iodepth={d}"); rows[m].append(f"{name}={v*k//1000}k" if k>1 else f"{name}={v}")
    for m in modes: print(" ",m,"|".join(rows[m]),flush=True)
switch.unlink()
