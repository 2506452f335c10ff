# A prune kept a damaged backup, and removed a sound one

**How it showed.** By reading. With a sound backup and a later one that had rotted, `backup prune --keep-last 1` succeeded and left nothing that could be restored.

**Cause.** Retention counted backups by the catalog alone. A merge read only the small parts that it packed anew.

**Fix.** A prune first reads what each backup that stays depends on, and removes nothing if any is damaged. Reading everything would have made each scheduled backup
read its whole volume back. So it passes over the files that all the doomed backups need too, since damage there leaves no sound backup to lose.

A refusal alone would have been a new loss. `backup run` left a volume due until its prune had succeeded, so it would have made a backup every few minutes until all the old
ones had expired. It now records the backup in any case, and makes a full one if the new one rests on damage. `--forget` removes the damaged ones.

**Tests.** `no_sound_backup_is_pruned_in_favour_of_a_damaged_one`, and `a_scheduled_backup_that_rests_on_damage_is_followed_by_a_full_one`.

**Cost.** Keeping the last 14 reads 14 increments at each prune. A rule that keeps an older backup than one that goes reads a full backup too. It was not timed.
Rot in the oldest full backup is still found only by `verify`.

## Attacked by a separate model run

Nothing broke. It damaged or removed each of 20 files of two chains before a prune, 120 times in all, and no sound backup went while a damaged one stayed.
A restore that was killed three times, with a forced detach and a prune between, was exact. All 37 cut or damaged streams were refused.
