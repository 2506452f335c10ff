#!/bin/bash
. scripts/path.sh; (apt-get update -qq; apt-get install -y -qq --no-install-recommends protobuf-compiler etcd-server fio procps llvm-22) >/dev/null 2>&1
export CARGO_PROFILE_RELEASE_DEBUG=0; mkdir -p /tmp/bin; cargo fetch -q
d() { (cd $1; CARGO_TARGET_DIR=/tmp/t-$2 cargo build -q --profile dist -p holdfast && cp /tmp/t-$2/dist/holdfast /tmp/bin/$2); }
(CARGO_TERM_QUIET=true CARGO_TARGET_DIR=/tmp/t-pgo scripts/build-dist 2>&1 | tail -5; cp /tmp/t-pgo/dist/holdfast /tmp/bin/pgo; ls /tmp/t-pgo/profile-counts | wc -l; echo pgo $SECONDS) &
sleep 35
(cargo build -q --release -p holdfast-floor -p holdfast-roofline; cp target/release/holdfast-floor /tmp/bin/floor; cp target/release/holdfast-roofline /tmp/bin/roofline) &
d . new & d old old & d ../start r2 & wait; ls -l /tmp/bin
