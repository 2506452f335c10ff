# A backup deleted snapshots whose names looked like its own

Promises S3, C1 and K10. Found by a separate model run that tested release 3. Release 2 did not have it.

**How it showed.** `backup create db` deleted a tenant's `db@backup-20270108-9f86d081884c7d65`, without a word and not to the trash.

**The cause.** [The clearing of strays](failed-backups-pile-up-snapshots.md) went by the name. [An earlier fix](piped-backup-deletes-a-users-snapshot.md) had only narrowed the shape.

**The fix.** A snapshot has an owner in the map, given by the request that takes it. A backup deletes one only if that owner is its own, or if its catalog lists that very snapshot, by id, as one that a backup took.
The second rule is all there is until release 4 is active. Releases 2 and 3 did not note whether a listed snapshot was the user's, so for their records the name must also hold the catalog's random tag.

| Other option | Why not |
|---|---|
| Refuse such names | Snapshots that have them exist, and programs that make them would break. |
| Claim the name in the catalog first | A pipe has no catalog, a full store takes no claim, and a renamed volume does not know its old series. |
| Derive the request's token from the name, and test that | It needs no new field, but a joint snapshot keeps only half of its token, and no operator could see it. |
| Never delete what has no owner | Every volume would keep one old snapshot for ever, which grows to its whole size. |

**The rest of the kind.** Schedules already went by a recorded kind. Imports and restores delete only volumes named `_importing...`, which the managers keep unfinished, so that none can have had a guest.
The Cinder driver took some names for copying aids that may be erased with a volume that has moved. It now goes by owners too.

**Tests.** `backups::owners`, and the planted bugs `backup-knows-its-snapshots-by-name` and `backup-deletes-the-snapshot-it-was-given`.

**The cost.** A stray that was taken before release 4 was active, and is in no catalog, stays until its operator deletes it.
