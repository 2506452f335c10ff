# A copy that was catching up lost the saved block beneath an unsaved write

Reproductions: `late-survivor-loses-saved-blocks`, `late-survivor-is-erased-with-the-only-copy` and
`power-cuts-alone-lose-a-cold-block.patch`.

**How it showed.** A group had one whole copy, and an old copy was catching up. The site lost power, and the survivor came back a few
seconds after the others. Between 8 and 24 saved blocks then read as errors for good, although no drive was harmed.

**The cause.** The primary sent each write to the old copy at once. A write could reach it and no witness. When that copy succeeded the
survivor it had to give the write up, since a guest might have read the older block. But the older block was gone from it, so it stored a
marker of loss. The marker then displaced the survivor's block, or the survivor was erased with it.

**The fix.** A copy that writes do not wait for is sent only what is saved. Every such copy now has the backlog that only a copy on
probation had. An operation leaves it once it is durable on all the others. So does the order to begin, since the copy pulls whatever
was numbered before that. An assertion guards the one place where operations are sent. What a marker may displace, and when a drive may be
erased, is [a second fix](returning-copies-erased-despite-lost-block.md).

**What would not do.** An undo log in each copy is a large change to the store. Keeping the old copy's last write can bring back a write
that was cut off, after a guest has read the block beneath. Reserving the joiner's credits when a write is numbered, as before, would have
made its window span two flushes, and so halved what the group can write.

**Tests.** `testing/model/src/catch_up.rs` fails without either half of the rule. The simulator's plot `site-cut-as-a-copy-returns`
replaces the patch's bare seed: without the fix 18 of its 20 seeds lost a block, and with it none. `a_joiner_hears_of_nothing_that_is_not_saved`
catches the planted bugs `joiner-is-sent-unsaved-writes` and `joiner-pulls-unsaved-writes`. Two tests of the sequencer now save a write
before they expect an uncounted copy to be sent it.

**The cost.** Such a copy is one flush behind the others. The primary keeps up to 4 MiB of saved operations for it, beside the unsaved
ones. It is timed from when an operation was saved, so that the wait does not count as a limp.

**The review** found no flaw in the rule, and two ways round it. A source that had lost an *unsaved* write made the joiner mark that block
as lost; the joiner now waits for the write instead. And a recruit still pulls a lone voter's unsaved writes during peering, as a counted
copy does, because it is about to be one. If it then succeeds that voter, it keeps them.

**The original scripts** need an old copy that is ahead of the witnesses, which can no longer arise. Both said "not reached" in 1 run of 1, after
three minutes of tries each.
