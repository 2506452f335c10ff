# `drive format --size` destroyed the file beside it

A separate model run that tested the store found it: an unforced format of `PATH` destroyed a store in `PATH.partial`.

**The cause.** The new file was built under that fixed name, which was truncated unchecked. `drive power-cut` did the same to a `PATH.cache` that was no simulated drive's log.

**The fix.** The file gets a random name that must be new, and takes its own name without replacing anything. So two formats of one path no longer share a file either. A power cut touches
a log only if it describes the drive. `O_TMPFILE` would leave nothing behind after a kill, but NFS lacks it.

**The cost.** A format that is killed leaves a `PATH.holdfast-partial-*`, which the next format of that path removes. At first nothing did, and a separate model run showed that the repeat then ran out of room.

**The test** is `no_command_touches_a_file_beside_its_drive`.
