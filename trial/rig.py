#!/usr/bin/env python3
"""rig.py BINARY SERVERS VOLUMES_EACH  delay_us,pps,loss_ppm,rate_each,flushes ...   (inside unshare --net)"""
import signal; signal.signal(15,lambda *a:sys.exit(1))
import sys,os,subprocess as sp,time,tempfile,json,glob,shutil,collections,re
binary,n,vols=os.path.abspath(sys.argv[1]),int(sys.argv[2]),int(sys.argv[3])
sys.path.insert(0,os.environ.get("SCRIPTS",os.path.dirname(os.path.abspath(__file__))+"/../scripts"))
from pathlib import Path
from fleet.machine import Machine,each
from fleet.plan import Plan
w=Path(tempfile.mkdtemp(dir="/dev/shm",prefix="loops")); ctl=w/"ctl"; ctl.write_text("500 0 0"); (w/"c").mkdir(); os.environ["TRIAL_DIR"]=str(w/"c")
sh=lambda c:sp.run(c,shell=True,check=True)
line=sp.Popen([os.path.dirname(os.path.abspath(__file__))+"/line",ctl]); time.sleep(.2)
sh(f"""ip link set lo up; ip link set tun0 up mtu {os.environ.get('MTU',60000)} txqueuelen 10000; ip addr add 10.9.0.2/24 dev tun0; ip route add local 10.9.0.0/24 dev tun0 table local
sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.tun0.rp_filter=0
ip rule add pref 10 lookup local; ip rule del pref 0; ip rule add pref 5 iif lo to 10.9.0.0/24 lookup 100; ip route add 10.9.0.0/24 dev tun0 table 100""")
hosts=[f"10.9.0.{i+2}" for i in range(3+n)]
sp.run([binary,"init","--dir",w/"plan","--encryption=always",*[f"--manager={h}" for h in hosts[:3]]],check=True,capture_output=True)
plan=Plan(hosts,servers=n,racks=min(n,6),drives=int(os.environ.get("DRIVES",2)),drive_mib=256,gateways=n,volumes=n*vols,shards=int(os.environ.get("SHARDS",1)))
ms=[Machine((Path(binary),Path(shutil.which("etcd"))),w/"plan",plan,w/f"m{i}",i) for i in range(len(hosts))]
def counts():
    c=collections.Counter()
    for f in [*glob.glob(f"{w}/c/*.c"),f"{ctl}.counts"]:
        for l in open(f): k,v=l.split(); c[k]+=int(v)
    rows=[l.split() for l in open("/proc/net/snmp") if l.startswith("Tcp")]
    c["retrans"]=int(dict(zip(*rows))["RetransSegs"])
    for m in ms[3:]:
        for name in m.names():
            for t in glob.glob(f"/proc/{m.pid_of(name)}/task/*/schedstat"): c["cpu_us"]+=int(open(t).read().split()[0])//1000
    return c
try:
    t0=time.time(); at=t0+3; each(lambda m:m.up(at),ms); ms[0].insist("wait","balanced","--timeout=100s",tries=2); each(lambda m:m.make_volumes(2),ms)
    print(f"up in {time.time()-t0:.0f}",flush=True)
    for step in sys.argv[4:]:
        d,pps,loss,rate,fl=map(int,step.split(",")); ctl.write_text(f"{d} 0 0"); secs=int(os.environ.get("SECS",6)); at=time.time()+3
        ps=[sp.Popen(m.holdfast("bench",m.uri(m.gateways[0],"{n}"),"--json","--force","--no-fill","--threads=1","--volumes",vols,"--rate",rate,"--seed",m.index,"--start-at",at,"--warmup=2s",f"--duration={secs}s","--shape=skewed",f"--clean-flushes={fl}","--span=4M"),stdout=sp.PIPE,stderr=sp.DEVNULL) for m in ms[3:]]
        time.sleep(at-time.time()); ctl.write_text(f"{d} {pps} {loss}")
        time.sleep(2.3); a,ta=counts(),time.time(); time.sleep(secs-1); b,tb=counts(),time.time()
        rs=[json.loads(p.communicate()[0]) for p in ps]; cs=sum(r["commits_s"] for r in rs); k=cs*(tb-ta); b.subtract(a)
        med=lambda key:sorted(r["commit"][key] for r in rs)[len(rs)//2]
        print(f"{step}: {cs:.0f}/s e {sum(r['clean_flush']['count'] for r in rs)/secs/cs:.1f} p50 {med('p50_us')} p99 {med('p99_us')} p999 {med('p999_us')} PACKETS {sum(v for x,v in b.items() if x[:2]=='p.')/k:.2f} msgs {sum(v for x,v in b.items() if x[:2]=='m.')/k:.2f}",flush=True)
    print("proposals",sum(open(f).read().count("why=") for f in glob.glob(f"{w}/m*/s*.log")))
finally:
    for m in ms: m.down()
    line.kill(); shutil.rmtree(w)
