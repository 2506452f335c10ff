# What became of the leads about backups and images

Separate model runs left these beside their finds, most of them only read. Each was checked against the code of release 3.

## Backups

| Lead | Verdict |
|---|---|
| `status` is healthy while every backup is damaged | Fixed, [for a missing file](bugs/schedule-builds-on-a-broken-chain.md) and [for rot](bugs/increments-build-on-rot.md). |
| `EIO` from the store is not damage | Fixed: `a_file_that_gives_an_io_error_is_damage`. |
| A lost reply leaves a catalog without its copy | Fixed. The tests that fail each call look for the copy. |
| A full store cannot be pruned | [Fixed](bugs/full-store-cannot-be-pruned.md). |
| A backup with a lost block is resumed for ever | [Fixed](bugs/backup-of-a-lost-block-is-resumed-for-ever.md). |
| A rename leaves a snapshot | [Fixed](bugs/failed-backups-pile-up-snapshots.md). One that was kept for a place which is no longer used stays, since its next backup there would need it. |
| A failure after a backup leaves it due; one date expires all | [Fixed](bugs/wrong-clock-prunes-every-old-backup.md). |
| A merge's parts land beneath a mount; `list` and `verify` pass over what they cannot examine | [Fixed](not-believing-a-store.md). |
| A folder is not mounted at the start | [Fixed](bugs/unmounted-folder-looks-new.md), but for its first backup. |
| A rule archives old objects | By reading, a scheduled backup now fails on them. The manual forbids such rules. |
| A CR after a variable for S3 | [Fixed](bugs/s3-settings-with-a-cr.md). |
| Of two `backup run` lines with different places, the second finds nothing due | True, and as promised: a period has one backup. The manual now says so. |
| Repeated and moved restores | [Fixed](bugs/restores-delete-each-other.md). |
| A failed last detach deletes a complete restore | It stays if the managers are away. Otherwise it goes, and the command fails and says so. A repeat then starts afresh, which costs only time. |
| The guide to restoring a tenant | [Fixed](bugs/tenant-restore-takes-anothers-volume.md). |
| A project's namesake | [Fixed](bugs/old-backups-pass-to-a-later-project.md) within a cluster. Between clusters it is a limit. |
| `--via`, and faults on the way to S3, were not tried | The suite has both. |

## Images

| Lead | Verdict |
|---|---|
| An unfinished volume is renamed; protection has two gaps | [Fixed](bugs/unfinished-volume-is-renamed.md). |
| A refused pipe leaves an intact volume held | Fixed: `an_overwrite_that_has_written_nothing_leaves_the_volume_as_it_was`. |
| A streamed import takes over a restore's volume | [Fixed](bugs/import-resumes-the-wrong-volume.md). |
| A flattened clone is detached though it is wanted | Fixed: `a_clone_that_is_asked_for_while_it_is_flattened_stays_attached`. |
| Packed files in a pipe; qcow2's flag of corruption | [Fixed](bugs/packed-image-in-a-pipe.md), and `one_that_has_lost_a_table_or_is_flagged_as_corrupt_is_refused`. |
| `qemu-args --key-file /dev/stdin` | Fixed: `standard_input_is_the_same_file_to_qemu`. |
| An export and its gateway's reload | [Fixed](bugs/export-of-a-volume-fails-at-a-restart.md). |
| NFS's cached attributes hide a change | Not tried, for want of a server. The second reading is by another process, which opens the file anew. |
| A source changes, and changes back | [A limit](bugs/changing-source-is-imported.md). |
| A hypervisor's own credential | Run by hand. Imports and `backup create` are refused and name the credential, and the manual says which they need. [`backup run` was not](bugs/backup-run-is-blind-on-a-hypervisor.md). |
| An import into a cluster that fills | Run by hand, from a file and a pipe. Each failed with "no space", named nothing, and a smaller import was then exact. |
| A rebuild of the map under an unfinished volume | `no_request_or_schedule_passes_a_part_off_as_a_whole` has it. |
| A kernel changes a drive's WWID | [That needs `--newest`](whose-drive-it-is.md), and loses nothing. |
