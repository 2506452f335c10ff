# A surplus copy was erased before anybody had seen that the others had rotted

**How it showed.** In the independent check's stories `let-go-before-the-rot-is-seen` and `let-go-at-once`. A drive is dark, and its copy is rebuilt elsewhere. A block then rots on all three
copies. The drive returns with that block, and is told to erase it, because nobody has read the block yet, or because the copies' next reports have yet to say so.

**The cause.** [The gate](let-go-drive-erases-the-last-copy.md) took the absence of known damage for the absence of damage. The scrub takes two weeks.

**The fix.** A manager first has the primary [verify](../../crates/core/replica/README.md#markers-and-erasure) its copy, which means reading all of it. One good copy is enough to show that the surplus one is not the last.
If the primary lacks a block, it asks the other two, and then the old rules bring the surplus drive back in.

**What would not do.** Verifying only for a drive that was let go. The first lost block gets that drive taken back, and as a member it would be erased as soon as it had supplied that block. So would an old copy that was kept for
a block which a guest had found. Those are the very cases in which more blocks are likely to be gone. So the rule covers every whole copy on a running drive, but for the source of a move.

**Tests.** The model of erasure fails without `VerifyBeforeErasing`. `a_drive_that_was_let_go_brings_back_blocks_whose_rot_nobody_has_seen` tells the story in the simulator. The planted bugs are
`release-needs-no-reading`, `old-member-goes-with-no-reading`, `move-back-is-taken-for-a-reading`, `verification-reads-nothing` and `verification-counts-for-ever`.

**The cost.** One more reading of a group, at the pace of `holdfast scrub`, whenever a drive returns after its copy was rebuilt, or a copy on a running drive is replaced other than by a move. The surplus copy takes
its room for that long, and the cluster is not called balanced meanwhile. If it is still a member, the cluster is not called healthy either. A restart of the primary's server begins the reading again. The wire protocol changed.

**Its limits.** A block can still rot on all three drives between its reading and the erasure. No design can close that gap, which is now as long as one reading or one move. A copy that was never whole
gives way at once if its drive is short of room.

**The review**, by reading, found two other ways to an erasure.

- One manager could unlist a drive as dark, with no verification, and another that heard the drive could release it with that change. The record already notes such a drive, and it now waits like any that was let go (`dark-copy-is-released-at-once`).
- A record has room for eight overruled drives, and forgot the oldest. A drive takes that for an operator's word to erase a copy that was left alone. Drives that are gone for good are now forgotten first, and those that
  report such a copy last (`left-alone-name-is-pushed-out`). A drive that is away can still be forgotten, once the record names eight later ones that may return.

**That order had a fault of its own.** A drive that has been pulled from its slot, or fails to open, counts as gone, although it may come back. Once a record had eight names of drives that were not gone, even of those
that had returned with nothing newer, the decision that overruled such a drive forgot it at once. A decision's own names now outlast all older ones but those of copies that are left alone. The price is that it can push out the oldest silent
drive, as it did at first. The test is `old_names_do_not_crowd_out_a_drive_that_has_just_been_overruled`, with the planted bug `new-name-is-crowded-out`.

That order and its two planted bugs are gone, now that [no name is forgotten](overruled-drive-is-forgotten.md).

**A second review** of those two fixes found that fault, and by reading found no way for a drive that was unlisted as dark to be released too soon, or never.
