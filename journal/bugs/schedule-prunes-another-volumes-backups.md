# A schedule pruned another volume's backups

**Found.** A separate model run that tested backups found it. A new `db` with `--keep 2` deleted three of the five backups of the earlier `db`.

**Cause.** The rule was applied to every volume under the name.

**Fix.** It is given only the backups of the volume that was due.

**Test.** `a_schedule_spares_a_namesakes_backups`.

**Cost.** None.
