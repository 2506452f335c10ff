# Not believing a store

Four losses of backups came from taking a listing, or a write's success, for the truth. [The format](../docs/design/backups.md#what-is-not-taken-on-trust) has the checks that replaced that.

| Question | Chosen | Not chosen |
|---|---|---|
| A listing is behind what the command has seen | List again twice, and then fail. | Go on from the revision that was seen. On a store whose listings are always empty, a backup would then succeed in a second series that nobody finds. |
| A remount | Hold the folder open, and compare it with its path around each call. | Work through `/proc/self/fd`. Errors would name that path, and a backup would go on into a share that has been taken away. |
| Are my files there? | Ask for each by name: one request for each 4 MiB. | List the folder: one for 1,000 files, but the word of a listing again. |
| An error that S3 sends with status 200 | Check each page beneath the library, which then tries again. | Rely on the revisions. `list` would still have said that there are no backups. |

## The test

`faults.rs` fails each call of a create, a prune and a restore in turn, in ten ways, and each read of the source. It repeats the command, and restores every listed backup.
It uses only calls that efef992c has. There, all five tests fail: with the hole, with a prune that commits a part which has vanished, with a restore of an older backup, and twice with a catalog that lacks its copy.

A share that is not mounted when a command starts [was dealt with later](bugs/unmounted-folder-looks-new.md).
