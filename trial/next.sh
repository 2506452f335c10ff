#!/bin/bash
cd "$(dirname "$0")/.." || exit; export PATH=$PATH:/usr/sbin:/sbin
n=$(( $(cat /tmp/job 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/job
rig() { TRIAL=$1 SECS=3 timeout 70 unshare --net python3 gaps/trial/rig.py /tmp/bin/gaps 6 64 1350,0,0,500,32 4000,0,0,500,32 1350,30000,0,500,32 > /tmp/out.$1 2>&1; }
if ((n % 2)); then
  trial/final.py old 2>&1 | tail -c 400
  list=(x "5 15" x "7 39" x "0 15")
  for t in ${list[$n]}; do rig $t & done; wait; for t in ${list[$n]}; do echo T$t; tail -c 600 /tmp/out.$t; done
else trial/final.py new 2>&1 | tail -c 600; fi
