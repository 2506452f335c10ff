# A power cut just as a merge moves a marker leaves its group waiting for an operator

**How it showed.** A testing model of [the fix that makes a merge wait at an unreadable block](merge-makes-read-errors-final.md) found it, on real processes. The guest rewrote that block, the merge went on,
and the site lost power. Barriers had been slowed by up to 0.8 s, to widen the window. Afterwards `status` said "the last writes are damaged on every copy that has them", and the group was still not serving after 100 s.
All of its volumes stall, even if nobody reads the damaged block. That breaks promise L1.

It showed in all six runs. It did not show in 34 cuts while the merge kept waiting, or in 13 cuts of a merge without damage.

**It is older than that fix.** A block that has rotted on all three drives is enough, with no read error. We ran that twice on commit `9b12225`, which lacks the fix. One run stalled at its sixth cut, and the other not in ten.

**The cause.** A merge moves a lost block down as a write whose content is a marker of loss. If the cut leaves a copy without that write, the copy cannot tell the marker from a write that has been damaged,
and objects to its source (`must_object` in `member/pull.rs`). If it objects to both others, no copy seconds it, and the group waits. We found this by reading, and the test confirms the objection. The runs were not traced.

**What ends the stall.** `holdfast trust-survivor --all`, as `status` advises. It ended the stall in the four runs in which it was tried, and nothing was seen to be lost.

**The fix.** A source says which of its lost blocks an unsettled *operation* has marked, and nobody objects to those: neither a voter, nor a lone voter's recruit, nor a source that reads its own tail back.

The first draft spared every stored marker. On real processes it stalled in 0 of 3 runs, against 3 of 3 before. But by reading we found two ways in which it loses a block.

- A sync stores a marker too, for a write that has rotted, if its own block beneath is damaged as well. The third copy must still object to that one, since it [has the saved block](survivors-rotten-tail.md).
- A copy that may object keeps its own cut-off writes, since its history may win. Once it does not object, it must take them back first, or the marker displaces the block beneath them.

**What is left.** A voter that got the marker by a sync is still objected to. That stalls only if no voter that got it as an operation is left.

**Tests.** `nobody_objects_to_a_marker_that_a_merge_has_moved` replaces the known bug's test, whose source was a mock. `any-marker-passes-for-moved` plants the first draft.
