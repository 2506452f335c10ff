# Release 2's backups still passed to a later project

**Found.** It was what [the fix by ids](backups-pass-to-a-later-project.md) had left.

**Cause.** Those backups have no project's id, and that passed for a match.

**Fix.** In its own cluster, such a backup goes unasked only to `default`, which cannot be deleted, or to the project that still has its volume, even in the trash.

In another cluster, a project that was made for the tenant cannot be told from a stranger's. To demand `--project` there would have stopped every restore that follows release 2's guide, on the day of a disaster. So that is a limit.

**Test.** `a_backup_without_its_projects_id_goes_only_where_its_volume_is`.

**Cost.** Release 2's backup of a purged volume needs `--project`.
