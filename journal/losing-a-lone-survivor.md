# Losing a lone survivor

## The problem

A group whose other two copies are silent goes on from one whole copy, with a new member as its witness. Filling that member takes half an hour at
real size. If the survivor was lost in that time, the group was lost too, even when both old copies came back intact. In a simulated power cut
that took ten minutes to reach every rack, 96 of 1,920 groups were in that state when the site went dark.

An old copy has every write up to the moment it was dropped, and the witness has every write since, so the data was nearly all there.
[The replica's README](../docs/design/current-copies.md#can-partial-copies-make-a-whole) has the rules that now join them.

## Choices

The alternatives were ruled out by argument, and were not built.

**Stall until the new member is whole.** That is safe and simple, and it is what the system once did. But it stops a database's writes for half an hour.

**The old copy pulls from the new member, and not the other way round.** The new member lacks hundreds of gigabytes. The old copy lacks only what
was written since it left, which for an average group is a few hundred megabytes in half an hour.

**The witness takes the survivor's unsettled blocks before the group serves.** The other way to close the gap is to copy each block to the witness when
a guest first reads it. Then nothing that a guest has seen could be missing, and even an old copy's cut-off writes would be harmless. But it
would put a write and a flush into every read for half an hour, for a case that needs a hypervisor to die in the same instant as two copies.

**The base lives on the survivor, and not in the group's record.** A version in a proposal binds nobody, since the old primary may save more before the
swap. Each copy instead remembers what was settled when the group last had two whole copies. If the new member is itself replaced,
its replacement takes a delta from the same base, so the old copies stay useful.

**The delta is taken after the change of the record.** So the power can fail between the two, and the survivor be lost, with no delta anywhere. In
that case nothing has been saved either. An old copy then goes on as it is, once both witnesses have said so. One witness is not enough,
because it could be an image from before its first write.

**A block that only a cut-off write still covers is marked lost.** We could adopt the write, as if it had landed late. But a new guest may have read the
block on the survivor, and a block never changes without a write.

## What the model found

`testing/model/src/witnesses/successor.rs` was written first. Our first design failed there within nine steps. A new member that takes a delta also takes the
survivor's head. If that member is an old image from the survivor's last epoch, it then looks just like a whole copy, and succeeds
the survivor without the writes between the image and the base. A delta now records whether its drive held the base beforehand.

We had also planned a rule that a delta ends with its epoch. The model could not make its absence fail, because a drive that has a later write exposes itself.

With the six rules that remain, the model passes 4.1 million states with two changes of the record and an old image. Leaving out any one rule fails it.

## What it costs

Nothing while a group has two whole copies. With one, each epoch begins with one more round of listing and one more flush, and deleted snapshots keep their
space until another copy is whole. If the new member is itself replaced, writes wait while its replacement takes all that has been written since
the base. That has not been timed at real size.

## A base that no old copy held

The [independent check](independent-check.md) found four groups that never got a successor, although the old copies and both witnesses were
up. Status advised `accept-loss`. We traced one from its drives. The delta's base was write 548 of the last shared epoch, and the old copies ended at 547
and 544.

A layer merge had been running when the first copy died. The second copy took over, the future survivor synced from it, and then the second copy lost
power and its cache. A sync that met a merge did not know how far its source had pruned, so it assumed the worst, which is the end of the source's
history. A base may not lie before a prune, so that assumption carried the base past writes that only the survivor now had. We inferred this from the
drives and the code, and did not see it in a log. The simulator's `succession` profile has no such story yet.

The order to sync now carries the source's own bound. Our first version of that was unsafe, as its review showed: the bound was recorded only when the
sync ended, so a copy that crashed in between kept the removals without it, and would then have handed its low bound on. The old assumption had been
hiding that hole. The bound is now journaled before the first removal, and a copy that is rolled forward inherits it too. The model has no prunes of
this kind, so two unit tests and the simulator's merges are all that check this.
