# Backups passed to a later project of the name

**Found.** A separate model run that tested situations from other systems' bug reports found it. The guide's restore of a project gave a new tenant an old tenant's disk.

**Cause.** A backup recorded only its project's name.

**Fix.** It records the id too. In the same cluster, another id needs `--project`, and cannot go on with the series. The guide picks by id.

**Test.** `a_later_project_of_the_name_gets_no_backup_unasked`.

**Cost.** One more call to a manager. Release 2's backups have no id, and in another cluster no id matches, so those still go by the name.
