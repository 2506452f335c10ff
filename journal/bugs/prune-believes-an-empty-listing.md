# A prune that was shown an empty store deleted every backup

**Found.** A separate model run that tested outside services and devices found it. After a remount, or two errors that S3 sent with status 200, a prune deleted the files of the backups that it kept, and succeeded.

**Cause.** Two empty listings made a new catalog, which needs no file.

**Fix.** A command accepts no catalog older than one that it has seen, and an error is no listing. See [Not believing a store](../not-believing-a-store.md).

**Test.** `each_call_of_a_prune_fails_in_turn`, `a_command_accepts_no_older_catalog_than_it_has_seen` and `only_a_whole_page_passes_for_a_listing`.
The finder's script unmounted after 120 calls of `stat`, which the new listing never reaches. With the remount after 10, 25 or 45, the prune fails, says why, and the backup restores.
So did every backup after 80 remounts that were spread over the 273 calls of a prune that merges, 41 of them with no pause.

**Cost.** `prune` of a place with no backups now fails, and so does `list` of a folder that does not exist.
