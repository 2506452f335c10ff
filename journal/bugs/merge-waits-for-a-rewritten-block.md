# A merge goes on waiting for a block that has been rewritten

**How it showed.** A testing model of [the fix that makes a merge wait at an unreadable block](merge-makes-read-errors-final.md) found it, on real processes. The last copy of a block was on a sector that
stayed bad. The guest rewrote the block, and no snapshot had the old one. `status` says that the merge then goes on, but in three cases it was still waiting after 75 s. That breaks promises S8 and C10.

No data is lost, and guests are served. The group's other merges wait too, whichever tenant they belong to, so their space does not come back. The wait came with that fix, before which the merge gave the block up.

**The cause.** Managers tell a waiting merge in which layers to look for a rewrite (`Cover`). They leave some out.

| When | Why | The test ends in |
|---|---|---|
| An older volume of the group has a merge to do as well. This is the likeliest, since groups are shared and the wait is long. | `offer_covers` covers only the merge of the lowest volume id. The primary keeps the merge that it began, and ignores a cover for another. | `once_an_older_volume_has_a_merge_too` |
| The rewrite is in a higher layer of the same merge, as when several snapshots are deleted while a server is down. | `covering` names only layers above all the merged ones. | `in_one_of_its_own_layers` |
| After a rollback, a snapshot and the volume have each rewritten the block in layers of their own. | `covering` names only layers that all readers share. | `in_each_branch_of_a_rollback` |

**The fix.** A cover now lists each reader's layers, from the lowest merged one up, and the primary looks through each. Readers that have all of another's layers are left out, so there is one for each branch. Managers send a cover for
every merge whose volume has a loss in the group.

A merge that has looked and found no rewrite gives way to another volume's, which managers offer in turn. It is begun again later, just as after a new epoch. Giving way at once would not do, since two merges that both wait
would displace each other before either had seen its cover.

**Tests.** The three in the manager's `covers.rs` now check each reader's layers. `read_errors.rs` plays a rollback and a second volume on real processes. The planted bug is `one-branchs-rewrite-gives-a-block-up`.
