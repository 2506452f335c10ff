#!/bin/sh
# Runs `holdfast gateway --config FILE` on the host that host.c pretends, with a shared memory of its
# own. The usual one is named after the cluster, so two unpacked copies would share it.
LD_PRELOAD=$PWD/host/host.so exec "$@" --retain-dir "memory/$(basename "$4" .toml)"
