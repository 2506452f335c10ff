#!/bin/bash
cd "$(dirname "$0")/.." || exit; export PATH=$PATH:/usr/sbin:/sbin
n=$(( $(cat /tmp/job 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/job
rig() { TRIAL=$1 SECS=3 unshare --net python3 trial/rig.py target/release/holdfast 6 64 1350,0,0,500,32 4000,0,0,500,32 1350,40000,0,500,32 1350,25000,0,500,32 > /tmp/out.$1 2>&1; }
list=(x "0 15" "5 7" "39 15" "5 7" "0 39" "15 5")
for t in ${list[$n]}; do rig $t & done; wait; for t in ${list[$n]}; do echo T$t; tail -c 900 /tmp/out.$t; done
