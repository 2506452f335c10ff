# A successor waited for ever for the blocks of a deleted volume

**How it showed.** By reading, then in a unit test, and on real processes. A copy goes dark while a volume is being written, and that volume is deleted during the outage. The witness is replaced, or one more copy is
lost, and the counted copies are then destroyed. The old copy and the two witnesses hold every saved write, but the group never served again.

**The cause.** Two rules met. A drive [answers no pull](late-survivor-reads-zeros.md) of the blocks of a volume that it has deleted. And a successor
[took no fences from an earlier witness](both-copies-are-lost-before-the-delta.md), since the later one has them all. So it did not know of the delete, and went on asking about its own last
writes to that volume. Managers had finished the delete long before, and did not repeat it.

**The fix.** A successor takes the deletes from every witness, before any of its blocks. A delete is true whoever says it, and however late.

**Tests.** `a_successor_learns_from_an_earlier_witness_that_a_volume_is_deleted`, with the planted bug `earlier-witnesss-deletes-are-ignored`. With a delete, the outside check's story
`earlier-witness` hung in 3 runs of 3 before the fix, and in 0 of 3 after it.

**The cost.** One more round trip for each earlier witness in a succession.
