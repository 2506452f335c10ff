# A power cut just as a merge moves a marker leaves its group waiting for an operator

**This bug is open. No fix was tried**, because no time was left to review a change to peering.

**How it showed.** A tester of [the fix that makes a merge wait at an unreadable block](bug-merge-makes-read-errors-final.md) found it, on real processes. The guest rewrote that block, the merge went on,
and the site lost power. Barriers had been slowed by up to 0.8 s, to widen the window. Afterwards `status` said "the last writes are damaged on every copy that has them", and the group was still not serving after 100 s.
All of its volumes stall, even if nobody reads the damaged block. That breaks promise L1.

It showed in all six runs. It did not show in 34 cuts while the merge kept waiting, or in 13 cuts of a merge without damage.

**It is older than that fix.** A block that has rotted on all three drives is enough, with no read error. We ran that twice on commit `9b12225`, which lacks the fix. One run stalled at its sixth cut, and the other not in ten.

**The cause.** A merge moves a lost block down as a write whose content is a marker of loss. If the cut leaves a copy without that write, the copy cannot tell the marker from a write that has been damaged,
and objects to its source (`must_object` in `member/pull.rs`). If it objects to both others, no copy seconds it, and the group waits. We found this by reading, and the test confirms the objection. The runs were not traced.

**What ends the stall.** `holdfast trust-survivor --all`, as `status` advises. It ended the stall in the four runs in which it was tried, and nothing was seen to be lost.

**The test.** `known_bug_a_cut_as_a_merge_moves_a_marker_needs_an_operator`, in the replica's `marker_tests.rs`. It shows the one copy's objection, and not the whole group's wait.
A fix must keep the objection to a write that really is damaged, since that [saves the block beneath](bug-survivors-rotten-tail.md).
