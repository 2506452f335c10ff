# A hostile review of witnesses, succession and unsaved tails

The reviewing model wrote none of the fixes that were reviewed: [an old copy and a witness](bugs/staggered-cut-two-dead-drives-lose-group.md), [deltas before the epoch](bugs/both-copies-are-lost-before-the-delta.md),
[stretches](bugs/witness-forgets-its-earlier-delta.md), [the rotten tail](bugs/survivors-rotten-tail.md), and how a copy [takes writes back](bugs/block-beneath-a-cut-off-write.md).

## What broke

| Finding | Shown by | Now |
|---|---|---|
| A successor [waited for ever](bugs/successor-asks-for-a-deleted-volume.md) if a volume had been deleted during the outage | Real processes, 3 runs of 3 | Fixed |
| A successor [kept the marker of a cut-off write](bugs/block-beneath-a-witnesss-write.md), by which a repair could bring that write back | A unit test | Fixed |
| A new rule [for full drives](bugs/full-drive-keeps-nothing.md) settled a cut-off write once the lineage had forgotten its epoch | Reading | Fixed |
| Managers gave up a drive that was only late to appear, and with it the block beneath a rotten tail | Reading | Fixed |
| A write that [rots on two copies](bugs/survivors-rotten-tail.md#a-write-that-rots-on-two-copies) | A unit test | Open |

## What held, by reading

- **Gaps.** No taking back uncovers a stale block where there was an error: not beneath a sync's blocks, after an abandoned attempt, or in a succession that is interrupted and begun again.
- **Snapshots, merges and rollbacks in a tail.** A prune waits until its move is saved, so taking a move back leaves the upper layer in place. A prune that is cut off changes nothing that a reader sees.
  Every prune raises the base of each delta and stretch. A successor takes the last witness's fences, so a seal or a claim that was cut off goes too.
- **Cut-off writes on a witness.** Each lies beyond the end of its stretch, or within what its next delta compares, so no successor takes one for saved.
- **A lineage that has forgotten an epoch** calls its cut-off writes kept. No proof of a block rests on that, but each new use of `Lineage::shared_with` must be checked for it.
- **A lone voter's tail** cannot be got around by dropping whoever checks it, since the group cannot serve without that drive.

## What was tried

Witnesses went dark up to four times in turn, under load, each with writes that reached no copy. Their successors widened their deltas or were kept from it, and both counted copies were then destroyed.
None of 1,300 seeds lost a block or gave a wrong answer. The plot `earlier-witness-has-a-tail` is a shorter form of that. It has no snapshots and no full drives.

## What was noticed and left

- After a restart, a successor or a recruit takes up to a second of saved writes for unsettled, and needs room for those blocks twice. Beyond its reserve it waits until a volume is deleted.
  That is now [a known issue](bugs/full-drive-keeps-nothing.md#the-last-writes-are-held-twice).
- More than four epochs after a break, `shared_with` ignores where that break ended its epoch. A witness that is named again then vouches for less than it holds.
  That could lose a group, and [is fixed](bugs/witness-misses-four-epochs.md).
