# A merge goes on waiting for a block that has been rewritten

**This bug is open. No fix was tried**, because no time was left to review one.

**How it showed.** A tester of [the fix that makes a merge wait at an unreadable block](bug-merge-makes-read-errors-final.md) found it, on real processes. The last copy of a block was on a sector that
stayed bad. The guest rewrote the block, and no snapshot had the old one. `status` says that the merge then goes on, but in three cases it was still waiting after 75 s. That breaks promises S8 and C10.

No data is lost, and guests are served. The group's other merges wait too, whichever tenant they belong to, so their space does not come back. The wait came with that fix, before which the merge gave the block up.

**The cause.** Managers tell a waiting merge in which layers to look for a rewrite (`Cover`). They leave some out.

| When | Why | The test ends in |
|---|---|---|
| An older volume of the group has a merge to do as well. This is the likeliest, since groups are shared and the wait is long. | `offer_covers` covers only the merge of the lowest volume id. The primary keeps the merge that it began, and ignores a cover for another. | `once_an_older_volume_has_a_merge_too` |
| The rewrite is in a higher layer of the same merge, as when several snapshots are deleted while a server is down. | `covering` names only layers above all the merged ones. | `in_one_of_its_own_layers` |
| After a rollback, a snapshot and the volume have each rewritten the block in layers of their own. | `covering` names only layers that all readers share. | `in_each_branch_of_a_rollback` |

**What ends the wait.** The read errors pass, or the drive that `status` names is drained or replaced. That gives up every block of which it has the only copy and cannot read it. Nobody reads this one.

**The tests.** They are in the manager's `covers.rs`, and begin with `known_bug_a_merge_overlooks_a_rewrite`. They look at the covers that managers send, and run no primary.
A fix that has the primary find the rewrite by itself must replace them.

**Towards a fix.** For the first case, managers could cover the merge of each volume that the group reports a loss in. They now keep one cover for a group. The other two need a change to what a cover means.
