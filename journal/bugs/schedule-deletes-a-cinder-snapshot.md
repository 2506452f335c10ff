# A schedule deleted a snapshot that Cinder had taken over

Promises S3 and S13. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** After `cinder snapshot-manage` of a scheduled snapshot, the schedule deleted it. Cinder still showed it as available.

**The cause.** The driver took over any snapshot. Backups' snapshots, the driver's own temporary ones, and pending ones were accepted too.

**The fix.** `snapshot_obstacle` refuses them all, for the listing and the adoption alike, and names the remedy. It goes by the name, which never changes.
A kind in the API would not cover backups, which know their snapshots by name, nor release 2's managers. Making the snapshot plain would need a new call, which older backup commands would not heed.

**The test.** `test_a_snapshot_that_a_schedule_or_a_backup_will_delete_is_not_taken_over` uses a real schedule and a real backup, so it fails if their names change.

**The cost.** A snapshot that somebody named exactly like those is refused too. One that release 2's driver took over is still deleted in its turn, so make a volume of it.
