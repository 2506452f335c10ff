# One wrong read ended the journal

Reproduction: `one-wrong-read-ends-the-journal.patch`.

**How it showed.** The medium was sound, and one read of the journal returned zeros, once. The store opened without 100 acknowledged
commits, did not know it, and disowned them for good.

**The cause.** A block that fails its check is read twice more. But journal blocks and superblocks were checked only after they had been
fetched, so they were never read again.

**The fix.** Before replay takes a gap for the end, it reads the gap's block and the next one twice more, each alone. If either is there
after all, the scan goes on from the gap. A superblock's place that holds no valid superblock is read twice more too.

**Tests.** `one_wrong_answer_to_any_read_changes_nothing_that_recovery_finds` spoils each of recovery's reads in turn, which includes the
reproduction's. It catches the planted bugs `first-gap-believed` and `superblocks-read-once`.

**The cost.** Four more reads of one block in each recovery.
