# A catch-up skipped a saved block

Reproduction: `catch-up-skips-a-saved-block`.

**How it showed.** No drive was harmed, status was healthy and a scrub passed. Yet 80 of 240 blocks read as they had been before a
flushed write.

**The cause.** A copy that is catching up leaves a block alone if the source's is newer than the last operation that the copy has been
sent, because that operation will bring it. But the primary may have stopped sending. The sync then ended all the same, and raised
`settled`. A power cut undid the newer write on the other copies. The saved block beneath was now older than this copy's `settled`, so no
sync ever looked at it again. The models took syncs for granted, which hid it.

**The fix.** Each answer to a pull carries the source's head, and a sync ends only once the copy has applied every operation up to the
highest of those. An assertion where a sync ends says so.

**What was not enough.** Remembering the highest version that was skipped mends the reproduction. But a sync also skips fences, and a
source that is ahead may have pruned an object, which leaves no version to remember. The source's head covers all three.

**Tests.** `a_sync_does_not_end_before_the_write_for_which_it_skipped_a_block` catches the planted bug `sync-ends-before-skipped-writes`.
A new model, `testing/model/src/catch_up.rs`, fails without the rule.

**The cost.** One more field in a message, so the wire protocol is 13. A copy that has been dismissed can no longer finish its sync
alone. It compares its objects again when it is next invited, and ships none of them twice.

**The original script** said kept in 3 runs of 3.
