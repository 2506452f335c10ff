# A group went on with unsaved writes that nobody had read back

**The problem.** [Two earlier fixes](survivors-rotten-tail.md) left four ways in which a rotten, unsaved write displaced the saved block beneath it. Two voters had no witness to notice. The drive that lacked the
write was their witness. A voter restarted while they went back to the third copy. Or a lone survivor's recruit had no room for the write. A plot that plays the first three at random lost blocks in 91 of 150 seeds.

**The cause** of those three was that the check and the cure each needed a particular other drive. Only a witness read the tail, and only a whole copy could be synced from.

**The fix** needs neither. The source reads its own tail back. Any drive that the writes waited for can show that they were never saved, and the voters then take them back from their own stores, which had the blocks beneath all along.
The witness's objection and its three states are gone. [The replica's README](../../docs/design/current-copies.md#tails) has the rules, and [limits.md](../../docs/limits.md#every-copy-of-a-write-is-damaged) the case that no design avoids.

**What was wrong with the first draft.** It passed that plot in 150 of 150 seeds. We found the first three of these by reading.

| The draft | What could happen | Now |
|---|---|---|
| Went back and served in one step | The other voter may lack only the last write. An earlier one, rotten on both, was then never looked at again. | Going back is an attempt of its own, and the next reads back what is left. |
| Numbered a first operation unless three copies were counted | Three copies could serve a tail that a relieved witness lacked, and leave no trace. That witness could later have a write undone that a guest had read. | It is numbered whenever some drive that the last write waited for is not counted. |
| Judged by the authority | The source is another voter once somebody has objected to the authority. | It judges by the source. |
| Ignored a drive with a longer history | In seed 4100087 of `sharedtails`, the rot also hit both voters' last journal frames, which then passed for torn. The third copy returned with ten more saved writes, and was overwritten. | The source rolls forward from it. |

If only the last frames are damaged, the two still go on while the third is dark. We first wrote that into limits.md, but it gives older data, so it is [an open bug](last-write-rots-on-two.md).

A voter can take a write back only as far as it was intact when it got it. One that pulled the tail in an abandoned attempt may have missed earlier writes, so the others go back from a voter that did not, if there is one.
If there is none, the voter that it was pulled from is gone as well, and the block reads as an error.

**The cost** is one read of the unsettled writes in each failover, ahead of the other copies' sync, and one more empty operation when a witness is relieved. We have not timed either. A dead witness now holds up a damaged tail as a dead copy did.

## A recruit that is full

It now waits for room, which was [tried before](survivors-rotten-tail.md#a-recruit-that-is-full) and rejected because trims wait too. We have since decided that safety comes first, and reworded promises L4 and L8.
That attempt would also have stopped reads, since a survivor answered them only while it had no recruit at all. It now answers them once the recruit has owed its tail or its delta for one silence.

## A marker that a merge has moved

Reading the tail back would have widened [the stall after a cut in a merge](cut-during-a-merge-stalls.md), so that was fixed in the same change.

**Tests.** The plot is `voters-restart-as-the-third-returns`. The unit tests are in `peering/tests.rs`, and replace three that asserted the witness's part. The planted bugs are `shared-tail-is-not-read-back`, `source-keeps-its-cut-off-write`,
`one-dropped-copy-is-believed`, `erased-witness-disproves-a-tail`, `tail-that-was-served-is-undone` and `full-recruit-skips-the-tail`. The model has no part for two voters.

## Attacked by a separate model run

It read the rules and the replaced tests, and played 21 stories about cut-off writes, witnesses, limping standbys and full drives, once each. All passed. What broke is [the last saved write, rotten on two copies](last-write-rots-on-two.md), as it does at release 1.

One replaced test had also shown that a damaged write which is known to be saved holds nothing up. `a_source_does_not_object_to_a_damaged_write_that_is_known_to_be_saved` shows that again.
No test has a real delete free a recruit that waits for room for a delta. The unit test only releases a reservation.
