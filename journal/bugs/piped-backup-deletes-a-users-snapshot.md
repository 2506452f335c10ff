# A backup through a pipe deleted an operator's snapshot

**Found.** A separate model run that attacked the fixes of backups found it, before any release had it. `db@backup-stream-monday` was deleted.

**Cause.** [The clearing of strays](failed-backups-pile-up-snapshots.md) went by how a name begins, and a stream's tag is a plain word.

**Fix.** The whole name must have the shape that the program gives it. A stream's must hold the digest of the volume's name, since a date is hexadecimal too.

**Test.** `no_snapshot_is_left_by_failures_or_a_rename`.

**Cost.** The snapshot of a stream that was killed under release 2, or before a rename, must be deleted by hand.
