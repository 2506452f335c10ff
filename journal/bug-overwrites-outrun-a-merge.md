# Overwrites outran a merge, and were refused

The remainder of [a volume that once had a snapshot never gave its space back](bug-trim-refused-on-full-drive.md).

**How it showed.** A snapshot was taken and deleted, and the guest rewrote its volume. It got ENOSPC with guests' data at 60% of the drives, until the managers had merged its layers.

**The cause.** Each overwrite went to the upper layer, and the block beneath kept its room. Only a merge frees that, and a merge gives way to guests.

**The fix.** Once a drive of its group lacks headroom, the primary looks up which layer each block of a write lies in, and writes it there (`replica/src/copy/primary/in_place.rs`). So overwrites
take no more room, however late the merge is. That is allowed only for layers that no snapshot reads, which the permit names, and any later snapshot reads them all. It waits until the layers beneath are sealed,
and until the fence has shut out the readers of deleted snapshots. A merge and such a write never have the same object in hand.

| Option | Why not |
|---|---|
| Make the write wait for the merge | A layer is merged only when its writes have ended, so they would wait for each other. Neighbours would still be refused. |
| Follow each write with a trim of the block beneath | A copy that has caught up half way could have the trim without the write. If an operator went on from it, the guest would read zeros that it never wrote. |
| Merge upwards, so that only one layer is left | It would copy the whole volume after every backup. |

**Tests.** `overwrites_that_outrun_a_merge_are_not_refused` uses real processes. It replaces the test that first showed the bug, which killed the managers as soon as the delete had returned. Nobody
else need know of the delete by then, so it now waits until they do. `cluster::room::` in `testing/fuzz` catches the planted bugs `overwrites-keep-the-old-room`, `overwrite-enters-a-snapshot` and
`merge-misses-an-overwrite`. In the simulator, primaries overwrite in place on every odd seed, whatever room they have. Its auditor therefore knows a write by its last block, and no longer by its extent.

**The cost.** One more field in a permit. Above 92%, each write of such a volume waits for the one before it in its group to reach the store, and then for a lookup in the index. That was not timed.

**What is left.** From when a volume gets a new layer until its groups have sealed the old one, overwrites grow as before. That takes the managers about a second, and a drive has some 7% to spare then.
They also grow in a group that has had an accepted loss. New data needs room of its own, and can still fill a drive before a merge has freed what was hidden below 92%.
