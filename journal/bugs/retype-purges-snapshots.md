# A retype purged the snapshots that an operator had taken

Promises S3 and S13. Found by a separate model run that tested clients and connectors.

**How it showed.** A volume with a snapshot and a schedule, both made with `holdfast`, was retyped to another back end. Both went without a word.

**The cause.** Cinder moves no volume that has snapshots, but knows only its own. The driver deleted the source as it would any volume.

**The fix.** `before_volume_copy` refuses such a move. Nova copies an attached volume, and Cinder does not ask the source's driver first. So the delete of a migration's source spares one that has snapshots:
it is unmanaged, and the log says so. Its schedules are ended, since they would push the snapshots out, and make backups of a stale disk look current.

**The tests.** `test_a_volume_does_not_move_away_from_an_operators_snapshots_or_schedules` and `test_one_that_was_moved_while_attached_leaves_them_behind`.

**The cost.** A source that stays is charged to its project until it is deleted.

**What is left.** An attached volume moves without its schedules. The two back ends share no credential, so neither driver can copy them.
