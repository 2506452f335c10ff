#!/bin/bash
# Runs the next line of the job list.
cd "$(dirname "$0")/.."; . scripts/path.sh; export PATH=$PATH:/usr/sbin:/sbin
n=$(( $(cat /tmp/job 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/job
rig() { local t=$1; shift; TRIAL=$t SECS=4 unshare --net python3 trial/rig.py target/release/holdfast 12 33 "$@" > /tmp/out.$t.$BASHPID 2>&1; echo "T=$t $(cat /tmp/out.$t.$BASHPID)"; }
eval "$(sed -n ${n}p trial/jobs)"; wait
