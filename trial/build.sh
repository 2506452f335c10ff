#!/bin/bash
. scripts/path.sh; (apt-get update -qq; apt-get install -y -qq --no-install-recommends protobuf-compiler etcd-server fio procps llvm-22) >/dev/null 2>&1
echo apt $SECONDS
export CARGO_PROFILE_RELEASE_DEBUG=0 CARGO_PROFILE_DIST_LTO=false CARGO_PROFILE_DIST_CODEGEN_UNITS=16; mkdir -p /tmp/bin; cargo fetch -q
d() { (cd $1; CARGO_TARGET_DIR=/tmp/t-$2 nice cargo build -q --release -p holdfast && cp /tmp/t-$2/release/holdfast /tmp/bin/$2; echo $2 $SECONDS); }
(CARGO_TERM_QUIET=true CARGO_TARGET_DIR=/tmp/t-pgo timeout 400 bash -x scripts/build-dist >/tmp/pgo.log 2>&1 && cp /tmp/t-pgo/dist/holdfast /tmp/bin/pgo; tail -8 /tmp/pgo.log | cut -c1-200;  ls /tmp/t-pgo/profile-counts | wc -l; echo pgo $SECONDS) &
sleep 20
(nice cargo build -q --release -p holdfast-floor -p holdfast-roofline; cp target/release/holdfast-floor /tmp/bin/floor; cp target/release/holdfast-roofline /tmp/bin/roofline) &
d . new & d old old & d ../start r2 & wait; ls /tmp/bin
