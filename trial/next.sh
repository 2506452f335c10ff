#!/bin/bash
cd "$(dirname "$0")/.." || exit; export PATH=$PATH:/usr/sbin:/sbin
n=$(( $(cat /tmp/job 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/job
case $n in 1) l="floor old r2";; 3|5) l="floor old";; *) l="new pgo";; esac
for x in $l; do trial/final.py $x $([[ $x == pgo ]] && echo v) 2>&1 | tail -c 600; done
