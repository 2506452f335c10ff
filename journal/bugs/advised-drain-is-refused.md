# With two racks left, merges waited for ever

A separate model run that tested [the wait of merges](merge-forfeits-the-absent-copy.md) found it. One of three servers was gone for good. `status` said to drain it, which was refused, so a deleted snapshot kept its room and the guest got `ENOSPC`.

**The cause.** A drain is refused if its copies have nowhere to go, and only a drain told managers that the old copy would not return.

**The fix.** The drain of a dead place that holds up a merge or a flattening is now noted, as it already was for one that holds up a last write. It moves nothing, and the work goes on once the drive has been away for the grace period.
To go on unasked when guests run out of room would give up the third copy during any long reboot.

**The cost.** Like any drain of a dead drive, it also ends a later wait for that drive's last writes. `drain --wait` still fails there, since no copy moves.

**The test** is `the_drain_of_a_dead_drive_lets_merges_go_on…`.
