# A witness that had missed four epochs misjudged its last writes

The remainder of [the block beneath a witness's cut-off write](block-beneath-a-witnesss-write.md). A lineage remembers where its last four epochs ended. A witness that is named again after more than that
could err in either direction. Each costs data only if the counted copies are then destroyed before any witness has widened its delta.

## It took saved writes back

**How it showed.** By reading, and then in a unit test. The witness's epoch ended in a break, such as a power cut, which cut off its last write. Four epochs later it took back every write that it did not know to be
settled, saved or not, and its stretch ended before them. The next witness's delta began after them, so no successor could join the two, and the whole group was lost.

**The cause.** `Lineage::shared_with` saw that the break had cut the write off. But it looked for that epoch's end only among the last four, and so fell back on the epoch before.

**The fix.** It looks among the breaks too. A break that is left from an abandoned attempt can name a write that a later break cuts off, so only an end that the history contains is believed.

**Tests.** `a_witness_keeps_its_saved_writes…` failed before the fix, and catches `break-ends-no-epoch`. `two_lineages_know_that_they_part_at_a_break…` catches `abandoned-break-is-believed`.

## It kept a cut-off write

**How it showed.** It was a known bug. Without a break, a lineage gives an old write the benefit of the doubt. The witness's new delta began after that write, so nothing undid it, and the epoch's first operations
settled it. The saved block beneath then read as an error on a successor.

**The fix.** The history cannot say whether the write was cut off, but the source's block can. Before it records a delta with a later base, a witness compares the blocks of those unsettled writes that are too old
to be judged. That is a small part of what its widening would do later, by the same rules.

| Option | Why not |
|---|---|
| Remember more epochs | It only puts the loss off. |
| Take the doubtful writes back | Some may be saved, and only here. That is the first bug. |
| Leave no gap, as a witness with four stretches does | Guests would wait for all that it has missed. |

**Tests.** `a_witness_that_misses_four_epochs_compares_its_last_writes` is the known bug's test, and catches `doubtful-write-is-not-compared`. The source that it plays now has the saved block, as a real one would.

**The cost.** Such a witness fetches at most the blocks of its tail while guests wait, sixteen objects at a time. No format changed.

**The review** found no fault. By reading, an end that is taken from a break is always earlier than the write that it stands in for, and the comparison ends for a deleted volume and spares the new epoch's writes.
`a_witness_that_compares_its_last_writes…` adds a block that the source never had, and one that it has written since. Neither case has been reached on real processes. We played both there with the planted bugs switched on,
seven times in all, and no run got there. A witness widens its delta within seconds, and one that is slowed enough to prevent that is left out for limping.

## A successor passed over a block in its gap

**How it showed.** It was a known bug. A witness that was still catching up went dark with an unsaved write, and had to succeed the counted copies four epochs later. The block beneath read as an error, although an
earlier witness had it.

**The cause.** A successor takes the earlier deltas first. Each passes over a block that has a later write, and the writes over the gap are then made final. Only the last delta could show that this write was cut off, and
by then it was too late.

**The fix.** Before it takes any delta, a successor compares the blocks of its unsettled writes with each later supplier, newest first. The rules are those that it would apply anyway, so a cut-off write is taken back
before an earlier delta reaches its block. That may uncover a stale block, but only in the gap, which the drive does not claim to hold until the earlier deltas have filled it.

| Option | Why not |
|---|---|
| Ask the earlier witnesses again at the end | Until then the gap would be half filled, and a power cut would lose the list of blocks to ask for. |
| Take back every write that the last delta should have | It may have rotted there, and the attempt may be abandoned. |

**Tests.** `a_successor_that_misses_four_epochs…` is the known bug's test, and catches `earlier-delta-passes-over-a-cut-off-write`. `a_successor_uncovers_nothing_stale…` used to expect the error. It now has a write that
stays, and still catches `successor-believes-its-gap`.

**The cost** is two round trips for each later delta, and only for a successor that needs several and has such writes. No format changed.

**The review** looked at an abandoned comparison, three suppliers, a rotten supplier, a full drive and a pruned object, by reading. It found no fault, and found the changed test as strict. There has been no run on real processes.
