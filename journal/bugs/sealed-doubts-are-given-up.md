# A damaged seal's doubt was given up too easily

A doubt can come of a cut alone only if the drive [wrote no seals](../sealing-the-last-write.md). Twice the group still took a sealing drive's doubt for such a one, and a flushed block read as older data.

## Before `upgrade finish`

Found by seed 50 of the simulator's `sharedtails`. One drive lost the last write without a trace, the write and its seal rotted on a second, and the third was late.

**The cause.** A copy said that it sealed only once release 3 was active. But that is a fact about one drive's last session, and the seals cannot show it when they are what has rotted.

**The fix.** A sealing session's id begins with 16 fixed bits. Release 2 takes any id, so this needs no format. Two new servers speak the new protocol whichever release is active.

**The test.** `a_copy_that_has_lost_the_last_write_does_not_settle_anothers_doubt` now runs in unfinished upgrades too. The planted bug is `doubt-is-weak-until-the-upgrade-is-finished`.

**The cost.** A session's id has 48 random bits, and not 64. A doubt from release 2's tail counts as a sealed one if the drive starts twice before its group serves, and the group may then wait needlessly.
A primary that still runs release 2 keeps its own rule.

## When the third drive was replaced

Found by a separate model run that checked clients' records. The write and its seals rotted on two drives, and the third died. A blank drive in its slot ended the wait, and `status` said "Healthy".

**The cause.** The group stalled for a write that may have rotted everywhere only if every drive answered.

**The fix.** A drive that has been given up counts as having answered, so that stall follows. `status` and `trust-survivor` now say that such writes may have been saved, and what their blocks will read as. They used to say that nothing is lost.

**The test.** `giving_up_the_third_drive_does_not_settle_the_doubts_of_two_damaged_seals`, and the planted bug `given-up-drive-settles-two-doubts`.

**The cost.** Such a group needs an operator even if the write was never saved.

## What is left

After `trust-survivor` such a block reads as older data, where an error would be right. If the write's record rotted too, nothing says which block it was, and the only error to give is `accept-loss`'s, for the whole group.
If only its data rotted, the first recovery knows the block. But a doubt keeps only a count, and that recovery disowns the record. Keeping the blocks with the doubt was not tried.
