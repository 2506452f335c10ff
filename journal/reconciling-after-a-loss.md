# Reconciling groups with the map after a loss or a rebuild

**The problem.** Managers told a group each fact once, and four bugs came of that. A group that went on from an old copy [brought a deleted volume back](bugs/deleted-volume-returns-after-a-loss.md),
[never let a flattening end](bugs/flatten-hangs-after-a-loss.md), and [served a deleted snapshot](bugs/accept-loss-forgets-fences.md). And a delete under another etcd could [begin behind the back of a rebuild](bugs/embargo-is-evaded.md), whose map then listed a volume that gave errors.

**The rule.** Each manager goes through the volumes of a group that has lost data, and tells it all that the map records of them, until it has answered.
It keeps its progress in memory, and starts again when it restarts or the group has another primary. So nothing depends on a manager's having seen the loss happen.

**Deletes need a record.** The earlier attempt inferred them from the lack of one, and erased a live volume. So the map now lists the latest deletes, from the moment that one group has erased the volume. Before that moment a fork could still undo the delete.

| How long to keep them | Why not |
|---|---|
| For ever | Unbounded. Ranges of numbers do not compress them safely, since a restored etcd gives a number out twice. |
| In each group's own list, while it has an old copy | A drive that was rebuilt elsewhere can return with one at any time. Up to sixteen writes for each delete. |
| Only while some drive is away | In a large cluster one always is, and it misses drives that are restored from images. |
| **The last 16,384, and up to 262,144 while their groups list old copies** | Chosen. It costs one record of up to 10 KB for each delete, and needs nothing to expire. |

The half-erased volume was at first handled here too, and is now [prevented](posting-deletes.md).

**What is left.**
- A delete that has dropped off the list can come back after a loss and a rebuild. That is [a limit](../docs/limits.md#an-old-copy-remembers-a-deleted-volume).

**Tests.** `reconciliations.rs` at the managers. `a_loss_under_a_restored_etcd_deletes_no_volume_that_it_lacks`, which the earlier attempt failed, passes unchanged.

## Attacked by a separate model run

**What broke,** each shown by a test on the real cores and then fixed.

- **A repeated delete could take live volumes with it.** It was sent with the widest gap that the map allowed. Under a restored etcd that reached over the ids of volumes which the map lacked. A primary stops a gap at a live fence, but an old
  copy may have none, and a rebuild takes one gap for proof and erases the volume in all its groups. That is the loss for which the earlier attempt was rejected. The gap now ends at the volume's own id. It still reaches down, as the first purge did, so gaps still join and a copy's rows stay bounded.
- **A snapshot that was taken after the rebuild did not count as use,** so it went with a delete that had never known of it.
- **A deleted snapshot could be read after `--keep-old-data`,** until the group had been told again. A group now refuses an export's permit from before the loss, as it did an attachment's, and countersigns neither. A parent's permit is spared, because it may not be renewed and needs a pass anyway.

**What held,** by reading. Every attach and rollback raises the generation, and a clone does not inherit its parent's mark. Release 1's records have no mark, so only a rebuild by a later release can expose one to the rule. No delete under the rebuilt map has a gap that covers a listed or unclaimed volume.

**Found on the way.** Seed 880094 of `disaster` never became healthy. `accept-loss` had left a group with six members, four of them swapped out. A swapped drive is now given up only by command, so none made way for a third copy, while `status` promised a rebuild.
It now advises a drain, which the simulator's operator obeys. That is [a limit](../docs/limits.md#a-group-lists-too-many-old-copies).
