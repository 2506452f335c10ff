# A lengthened drive did not open on a full file system

**How it showed.** A separate model run made a drive's file longer, and filled its file system. The drive then failed at every start.

**The cause.** Recovery writes a signpost to the last block of a drive that has grown. In a file that block is a hole, so the write needs room. Any failed write failed the drive.

**The fix.** That write has a purpose of its own, whose failure is passed over. The signpost lies outside the store, and only helps to find the spare superblocks. Each start tries again.

**Test.** `a_drive_that_has_grown_opens_although_its_new_blocks_cannot_be_written` catches the planted bug `failed-signpost-fails-the-drive`, which is the old rule.

**The cost.** Until a start succeeds in writing it, such a drive does not survive the loss of both front superblocks.
