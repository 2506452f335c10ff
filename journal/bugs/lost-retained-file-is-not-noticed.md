# The loss of one volume's retained writes was not noticed

Promises B1 and O2. It was what remained of [lost shared memory](lost-shared-memory-is-not-noticed.md).

**How it showed.** The storage lost power, one volume's file of retained writes was removed, and the gateway restarted. The guest flushed without an
error, and read old data.

**The cause.** A volume that has retained nothing has no file either, so a missing file meant nothing.

**The fix.** The memory's identity file, which was empty, now lists how long each volume's file must be. A file grows before its entry does, and
shrinks or goes after it. One that is shorter than its entry cannot be opened, and the volume then fails just as it does for a damaged file. The list
cannot be removed without the identity, whose loss was noticed already.

**What we decided against.**

| Option | Why not |
|---|---|
| A mark in each guest's note | A program that hangs up loses its note, though not its writes. And it would miss a file that is cut short. |
| A second file beside each volume's | Whatever removes one is likely to remove both. |
| Begin a new tenure | That would discard every other volume's retained writes. |

**What was left.** Removing a guest's note by hand still made the gateway take that guest for a new one. That was
[mended later](zeros-pass-for-an-empty-memory.md).

**Tests.** `gateway::a_volume_whose_retained_file_has_gone_fails_and_no_other_does` uses real processes. `a_region_that_has_been_removed_or_cut_short`
catches `lost-region-unnoticed`. `identity::the_loss_of_one_volumes_retained_file_fails_that_volume` shows what the lane does about it.

**The cost.** One small write to shared memory whenever a file changes its length, and the format of retained writes goes from 4 to 5. A volume whose
file has gone needs a forced detach, even if the file held nothing.
So a cleaner of temporary files that removes an idle volume's file now fails that volume at the next restart.

**Review.** A reviewing model read the fix, and found every point at which a kill could fall sound. A file of the right length that has been overwritten with zeros still
passed for an empty one, until [a later fix](zeros-pass-for-an-empty-memory.md).
