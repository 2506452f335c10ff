#!/bin/bash
cd "$(dirname "$0")/.." || exit; export PATH=$PATH:/usr/sbin:/sbin
n=$(( $(cat /tmp/job 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/job
eval "$(sed -n ${n}p trial/jobs)" 2>&1 | tail -c 1900
