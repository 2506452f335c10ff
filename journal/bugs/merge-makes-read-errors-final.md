# A merge or a flattening turned a read error into lost data

**How it showed.** A testing model of the core found it, on real processes. While a deleted snapshot's layers were merged, all three drives failed their reads for one second. Afterwards 8 to 30 of
the volume's 64 MiB gave errors for ever, although no block had been damaged. A flattening did the same. So did errors on one drive, if the block had rotted on the other two.

**The cause.** The store reported a failed read just as it did a bad checksum. One round of repair failed on the same errors, and the block then counted as lost. A merge wrote a marker into the
lower layer and pruned the intact object. A flattening had the loss attested, and let go of an intact parent.

**The fix.** A failed read is no longer evidence of anything.

- The store says which lost blocks it failed to read, and a drive that answers a repair passes that on. The copy remembers which drives failed on which blocks, and [tries them again](status-keeps-a-passed-read-error.md).
- A merge waits at such a block, and a primary does not attest its loss, so a flattening waits too. `status` names the wait and the drives.
- The layers of a merge are sealed, so rewriting the block does not change them. Managers therefore tell a waiting merge which higher layers all its readers read too (`Cover`). If one of those has
  data or a trim there, nobody can read the old block, and the merge goes on.
- We found by reading that managers had such a block of a catalog overwritten, although it might hold the only record of an unclaimed volume. They now wait as they do for a copy that is away.

A catch-up still stores a marker for a block that its sources fail to read. That is not final, since the marker keeps the block's version and is repaired by it.

**The tests.** `read_errors.rs` has one for the merge, one for the flattening, and one for each way in which a merge's wait ends. The catalog has `a_catalog_block_that_a_drive_fails_to_read…`. The planted bugs are
`merge-believes-a-read-error`, `flattening-believes-a-read-error`, `rewrite-hides-from-a-snapshot` and `unreadable-catalog-overwritten`.

## The cost

If a block's last copy is on a sector that stays bad, the work waits for an operator. Draining or replacing that drive gives the block up. A merge also goes on once the block has been rewritten or trimmed,
and no snapshot has the old one. A group merges one volume at a time, so its other merges wait as well. The wire protocol is now 18.

## What is left

- A flattening does not go on when its clone rewrites the block (`known_bug_a_flattening_waits_for_an_unreadable…`). Its copies are proven by the parent's primary, which knows nothing of the clone's layers.
  We did not attempt that change to the proof.
- In three cases a merge [goes on waiting although the block has been rewritten](merge-waits-for-a-rewritten-block.md).
- A power cut just as the merge goes on [can leave its group waiting for an operator](cut-during-a-merge-stalls.md). That is older than this fix.
- The gate still [erases a copy whose reads fail](read-errors-pass-too-late.md), if that copy is moved away or has been let go.
