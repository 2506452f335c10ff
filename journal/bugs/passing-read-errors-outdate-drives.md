# Read errors at a start made whole drives outdated

Found by a separate model run that tested the store.

**How it showed.** Drives failed nine reads in ten as they started. Afterwards all read well, and `status` offered only `accept-loss`.

**The cause.** The search for superblocks had no controls. If it missed both copies of one, the drive was salvaged, and lost its vote.

**The fix.** [One rule for read errors](passing-read-errors-reach-the-guest.md). A recovery gives up once eight controls of one read have failed, with nothing written. Its server reports the drive as failed, and tries again each second.

**The test.** `a_recovery_amid_read_errors_salvages_nothing` and `a_drive_whose_reads_fail_as_it_opens_is_opened_when_they_work_again`.

**The cost.** None.
