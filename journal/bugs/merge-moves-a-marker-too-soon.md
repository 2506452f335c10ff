# A merge made a block lost for good while a drive that had been let go still had it

**How it showed.** By reading, and then with real processes. A drive is dark, and its copy is rebuilt elsewhere. The three copies lose a block, and a snapshot is deleted. `status` says to bring the drive back, since it
may have the block. It does have it. But the block still reads as an error, and the drive is then erased.

**The cause.** The merge had moved the marker down a layer, where it got a new version. No drive can prove a block by that. Merges wait for the drives that the record lists, but
[one that has been let go](let-go-drive-erases-the-last-copy.md) is not listed. A flattening copied such a marker into its clone for the same reason. Both read every block, so they are likely to be the first to meet the damage.

**The fix.** The record already noted such drives, for the advice of `status`. Merges and flattenings now wait for those too. Managers used to bring that note up to date only with another change, and now also do so
while a block is lost, so the wait ends when the drive has been asked, replaced or removed.

The note also makes a move back to such a drive wait for a verification. A change of standbys during the move used to drop it, and no longer does. That has no test of its own.

**Tests.** `a_merge_waits_for_a_drive_that_was_let_go_and_may_have_a_lost_block` failed before the fix, and catches the planted bug `let-go-drive-is-not-waited-for`. `let-go-drive-is-waited-for-in-vain` is the wait that never ends.

**The cost.** A group with a lost block merges nothing more while such a drive is dark, and `status` says so. The first damage after a drive has been released costs its group one change of its record. No format changed.

**Its limits.** A drive that was taken for failed or replaced is not waited for.

**A seventh drive.** A record notes only six such drives, since every route carries it. When seven went dark in turn and the last six returned, it said that no old copy was left.
Now a full list means that some may be missing. As places in it come free, managers refill them with any drive of the cluster that is away or reports a copy, so a shorter list is complete.
No format changed. The cost is that such a group may wait at a lost block for a dark drive that never had it, which `status` names and `holdfast remove` gives up.
While the list is still full, a drive that is left out of it is not named by `status` or by a decision to trust a survivor, and a move back to it waits for no verification.
`a_seventh_drive_that_is_let_go_does_not_make_a_group_forget_the_first` failed before the fix, and catches `seventh-drive-is-forgotten`.
A reviewing model ran six variants, with 6 to 14 drives let go and others dark. None was forgotten, and every wait ended. It found more costs: six drives are enough to fill the list with strangers,
each one's return pauses a damaged group for a change of its record, and a decision to trust a survivor spends a name on each.

**The review**, by reading, found no wait without end and no note that is dropped too soon. It found that a copy which is [left alone](discard-erases-the-last-copy.md) leaves the record while its drive is up, and so was
not noted. It now is (`left-alone-copy-is-not-waited-for`).
