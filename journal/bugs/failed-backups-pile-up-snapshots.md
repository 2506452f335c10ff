# Failed backups used up the snapshots

**Found.** A separate model run that tested backups found it, and so did another. While the store was full, each run left a snapshot. Once they filled the quota, no backup worked again.

**Cause.** Strays were deleted only after a success, which needed one more snapshot. A rename began a series with another tag, so nothing ever deleted the old one.

**Fix.** Strays are deleted before a snapshot is taken, and a snapshot whose backup cannot begin is deleted at once. Its name has a digest of the volume's, so a backup knows those of an earlier name without searching the store. A stream deletes earlier streams' snapshots that have had no reader for 3 s.

**Test.** `no_snapshot_is_left_by_failures_or_a_rename`.

**Cost.** Of two commands that begin a backup of one volume at once, one may delete the other's snapshot. That one fails, and spoils nothing.
