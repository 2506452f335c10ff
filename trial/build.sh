#!/bin/bash
. scripts/path.sh; (apt-get update -qq; apt-get install -y -qq --no-install-recommends protobuf-compiler etcd-server fio procps iproute2) >/dev/null 2>&1
export CARGO_PROFILE_RELEASE_DEBUG=0; mkdir -p /tmp/bin; cargo fetch -q
d() { (cd $1; cargo build -q --release -p holdfast $3 2>/dev/null && cp target/release/holdfast /tmp/bin/$2); }
gcc -O2 gaps/trial/line.c -o gaps/trial/line
d . new "-p holdfast-roofline" & d old old & d gaps gaps & wait; cp target/release/holdfast-roofline /tmp/bin/roofline; ls /tmp/bin/{new,old,gaps}
