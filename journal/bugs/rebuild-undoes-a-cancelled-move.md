# A rebuild without the old pool undid a cancelled move

**How it showed.** In [the model](../moving-a-volume.md#the-model), once it had a rebuild that cannot read one body. No run of the product had met it.
A move turns and is cancelled, so the guest writes to the old pool again. etcd is lost while that pool is dark, and an operator runs `map rebuild --accept-missing`.
The rebuilt volume had the record from before the cancel, which lacks the layer with the guest's latest writes.

**The cause.** A record is saved in the body that takes writes, so the new body's last entry is the turn's. A rebuild allowed for a turn that it could not see, and not for a turn back.
The new body's fence gives the cancel away, but only once it has been sealed for carrying back.

**The fix.** A rebuild that cannot read the old body leaves out a volume that has turned, until the map is rebuilt with that body. Its data stays on the drives.

**The cost.** Such a volume is missing from the list, where it used to be there and wait: a holder serves nothing until it has fenced both bodies.

**Tests.** `a_rebuild_without_the_old_pool_does_not_undo_a_cancel` catches the planted bug `moving-rebuild-misses-the-turn-back`. The model's rule is `DoubtTheTurnBack`.

## What is left

This was only read. An end can be saved in the new body and then overtaken by a cancel. If the old pool goes dark and etcd is lost before the new body is sealed, a rebuild with `--accept-missing`
takes that end for the truth. The volume then lacks what was written since the cancel, and the old body is erased when it returns. [Q12](../../docs/promises.md) allows old data after that option.
