# A refused rollback had already deposed the guest

Found by a separate model run that tested the commands.

**How it showed.** At `--max-snapshots`, `snapshot rollback --force` was refused, and the guest's writes failed.

**The cause.** With `--force`, a delete or a rollback was two requests, and the client rehearsed only a part of the second.

**The fix.** `force` is a field of the job, and one edit both detaches the volume and makes the main step.

**The cost.** With managers of release 2 it is [still two steps](forced-delete-fails-during-an-upgrade.md). A forced rollback, or a delete of a volume with exports, waits for the drives before it deposes anyone.

**The test** is `destruction::a_forced_job_deposes_the_guest_only_if_it_is_done`.
