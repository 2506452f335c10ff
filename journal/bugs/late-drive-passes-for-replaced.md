# A drive was given up although nobody had replaced it

Promises D3, D8 and C10. A testing model of the core found it, in two ways. The same fix ends `passing-fault-in-recovery`.

**How it showed.** A saved block had rotted on two copies, and the drive with the third was out of service after a power cut. A snapshot was deleted. Half a minute later the drive was back and intact, but the block gave errors for ever.
Each way did that in 3 runs of 3.

- The drive was late, and the kernel had given its device's name to its neighbour.
- Its reads failed for a while, just as it recovered. A restart of its server cured it.

**The cause.** A drive passed [the gate](returning-copies-erased-despite-lost-block.md) at once if any other drive was in its slot, or if it had failed in its recovery. The group then had no old copy to wait for, so the merge made the loss final.
Meanwhile `status` advised overwriting the block, and formatting the drive.

**The fix.** Only an operator's act gives a drive up: its removal, or its replacement. It counts as replaced only once its server knows the drive in every slot, so that it cannot yet appear in another.
The error for unreadable metadata now says to restart the server first, if there were read errors.

**What we decided against.** A slot could show a replacement only if its drive is new to the map. But the neighbour's record moves to that slot as soon as it enrols, and nothing keeps where it was before.

**The cost.** Rebuilds begin as soon as before. But while a group lacks a block, it keeps such a drive in its record, and its merge waits, until the drive returns or is removed.
At first every merge of a group that had a witness waited for a drive that had failed in its recovery. `deleting_snapshots_makes_room_for_a_rebuild` showed that a rebuild can then wait for ever, so those go on as before.
Such a merge still forfeits that old copy as a successor. If both counted copies then go dark, the group waits for one of them, although the drive may have been cured (2 runs of 2, with nothing lost).
A server with another dead or empty slot needs `holdfast remove` for that even after a real replacement.

**Tests.** `erasure::an_old_copy_is_not_given_up_because…`, two of them, which catch the planted bugs `renamed-drive-passes-for-replaced` and `failed-recovery-gives-a-drive-up`. Both of the testing model's scripts were then kept.

**A testing model of the fix** lost the block again, in 5 runs of 5, by resetting one connection (`late-drive-given-up-after-a-reset`). A manager then did not hear the shard with the late slot, so every slot that it heard of was known.
Each report now says how many shards its server has, and all must be heard. That changed the wire protocol. The planted bug is `unheard-shard-has-no-drive`. Another testing model then kept the block through 36 resets.

A server that is started without a late drive's slot in its list has been told that the drive is gone. If a neighbour has that drive's name too, it counts as replaced.

## Merges forfeited a copy whose drive had failed in its recovery

The cost above was wider than it had to be: merges went on at once, also while the copy was being rebuilt elsewhere. If both counted copies were then destroyed, the cured drive and the witness could not restore the group.

Merges now wait while a new member with room is being filled, which ends by itself. They go on only if there is none. The test is `merges_wait_for_a_drive_that_has_failed_in_its_recovery…`, and the planted bug `merge-forfeits-a-copy-that-is-being-rebuilt`.

Waiting always would end the case altogether. But a full cluster would then stay on two copies until an operator had drained the drive, which breaks promise L7, and the old copy is far less likely to be cured than a rebuild is to help.
What is left takes one drive that cannot be opened and two that are destroyed, in a cluster with no room for a rebuild. The group then stops and says so. [limits.md](../../docs/limits.md#a-group-loses-every-whole-copy) states it.
