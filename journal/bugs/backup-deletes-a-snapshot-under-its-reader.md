# A backup deleted the last one's snapshot under its reader

**Found.** A separate model run that tested clients found it. Files were being recovered from that snapshot, and the reader got `EIO`.

**Cause.** The clearing of earlier snapshots did not look at their exports.

**Fix.** One that has a reader stays until a later backup. An idle export does not keep it, since a killed backup leaves one.

**Test.** `the_last_backups_snapshot_stays_while_it_is_read`.

**Cost.** That snapshot's room and quota, meanwhile.
