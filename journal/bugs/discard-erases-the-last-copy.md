# Giving up a drive's newer writes erased the last good copy of an older block

**How it showed.** By reading, and then with real processes. Two drives of a group are replaced, and an operator trusts the third, on which one block has rotted. One of the two is put back. It has a last write that
the survivor lacks, which is usual after a power cut, so it is [left alone](overruled-drive-is-overwritten.md). It also has the rotten block. `status` said that the block had no good copy and should be
overwritten, and advised `accept-loss --discard-newer`. The drive then erased its copy at once.

**The cause.** That command was a way round [the gate](let-go-drive-erases-the-last-copy.md). The operator had given up the newer writes, and the drive took that for all that it held.

**The fix.** The drive disowns its newer writes and reports its copy as let go. So it is taken back if the group lacks a block, and is otherwise released after a verification. Until the command, `status` says that the copy
may have the block. A copy from before an accepted loss is still erased at once, since the operator has by then given up all of it twice.

**Tests.** `a_drive_whose_newer_writes_are_given_up_first_brings_back_a_lost_block` tells the story with real processes, and failed before the fix. The planted bugs are `discard-passes-the-gate`,
`discarded-copy-is-kept-for-ever` and `left-alone-copy-is-passed-over`. `a_copy_with_overruled_writes_is_left_alone_until_an_operator_gives_them_up` demanded the erasure at once, and now demands it at the release.

**The cost.** Such a copy takes its room until its group has three copies and one of them has been read in full.

**The review**, by reading, found no release that can race the command. It found two things, of which we have left the first.

- A drive that restarts at that moment does not disown its writes. If it is taken back, it is left alone again, and the operator is asked twice.
- A drive that is taken back proved blocks by its own head, which [has since been fixed](another-history-proves-a-block.md).
