#!/usr/bin/env python3
import sys,os,json,time,re,urllib.request,subprocess as sp,pathlib,tempfile
root=pathlib.Path(__file__).resolve().parent.parent
sys.path.insert(0,str(root/"scripts"))
import clusters
from commands import *
name=sys.argv[1]; B=os.environ.get("BIN","/tmp/bin"); binary=f"{B}/{name}"; tool=f"{B}/new"
def h(uris,busy,*o):
    r=spawn([tool,"bench",*uris,"--force","--no-fill","--json","--duration=4s","--shape=uniform","--rate=20000","--clean-flushes=420","--reads=0","--threads=4",*o])
    time.sleep(1.6); t,b=time.time(),busy(); time.sleep(2.8); t=time.time()-t; b=[(y-x)/t for x,y in zip(b,busy())]
    j=json.loads(finish(r)); print(f"{j['commit']['p50_us']}/{j['commit']['p99_us']} b{b[0]:.1f} c{b[1]:.0f}",end="|",flush=True)
def cpu(pids): return sum(sum(map(int,open(f"/proc/{p}/stat").read().split()[13:15])) for p in pids)/100
print(name,end=": ")
if name=="floor":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as d:
        p=spawn([binary,d,12,150,16,"--poll=1ms"]); t=p.stdout.readline().strip(); uris=[t.replace("{n}",str(n)) for n in range(150)]
        def busy(): print(file=p.stdin,flush=True); return float(p.stdout.readline()),cpu([p.pid])
        try: clusters.fill(uris); h(uris,busy); h(uris,busy)
        finally: p.kill()
    sys.exit(print())
with clusters.Cluster.up(binary,"/dev/shm","--drives-per-server",12,"--drive-size","320M","--encryption=always") as c:
    uris=c.add_volumes([f"db{n}" for n in range(150)],"--size","16M"); one=c.add_volumes(["flood"],"--size","128M")
    clusters.fill(uris+one); t=time.time(); clusters.age(uris,"32M"); print(f"age={time.time()-t:.1f}s",end="|")
    ps=[p for p in c.ask("local","ps") if p["role"] in("server","gateway")]
    def busy(): return sum(sum(map(float,re.findall(r"^holdfast_busy_seconds_total\S* (.+)$",urllib.request.urlopen(f"http://{p['metrics']}/metrics").read().decode(),re.M))) for p in ps),cpu([p["pid"] for p in ps])
    time.sleep(1.5); h(uris,busy); h(uris,busy)
    for n,op,kib,d,way in [("vr","read",4,128,1),("nr","read",4,128,0),("vR","read",1024,8,1),("vW","write",1024,8,1),("vw","write",4,128,1),("lone","commit",4,1,1)]:
        j=json.loads(output([f"{B}/roofline",f"--operation={op}",f"--kib={kib}",f"--depth={d}","--duration=1200ms",one[0],*["--vhost-user"]*way]))
        print(f"{n}={j['p50' if d==1 else 'rate']:.0f}",end="|",flush=True)
    c.run("local","stop","server1"); clusters.fill(uris[:60]); t=time.time(); c.run("local","start","server1")
    if name!="r2": c.run("wait","healthy"); print(f"catchup={time.time()-t:.1f}s",end="|")
    if len(sys.argv)>2:
        f=spawn(fio(uris[:16],"--rw=randrw","--bs=4k","--iodepth=32","--time_based","--runtime=5"))
        v=sp.run([tool,"verify",one[0],"--force","--duration=4s"],capture_output=True,text=True); finish(f); print("verify",v.returncode,end="")
print()
