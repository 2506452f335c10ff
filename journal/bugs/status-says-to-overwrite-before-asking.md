# Status said to overwrite a block that a drive still held

**How it showed.** In the simulator's `attrition` profile, a lone survivor had a few rotten blocks, and an intact old copy had just come back. `status` said
that the blocks had no good copy, and to write them again from a backup. An operator who did so would have replaced saved data with older data.

**The cause.** Each copy reports the drives that it has yet to ask for a lost block. `status` held back its advice only if one of those was *away*, and
only if the report was of the group's present config. So it gave the advice as soon as the drive was running again, for as long as the copy could not reach it,
and after every change of config. A returning drive brings about both.

**The fix.** The advice goes by the very report that lists the loss. It is given only if that copy has asked every drive that has not been given up.
Otherwise `status` says that not every drive has been asked, and to leave the data alone.

**Tests.** `nobody_is_told_to_overwrite_a_block_that_a_running_drive_has_not_been_asked_for` catches the planted bug `overwrite-advised-before-asking`. And
the simulator's eager operator checks each such piece of advice against the drives. The three seeds that had failed, of 1,180, then passed.

**The cost.** None.

**The review** was by reading, and found no flaw in the rule. While a copy has new damage it lists its own drive as unasked, so `status` may name that one too.
