# A drive was trusted and overruled by one command

The simulator found it, with seed 10135 of `attrition` in `every_rare_path_runs`, after other fixes had reshuffled the seeds.

**How it showed.** Both counted copies of a group were lost, and an operator trusted its witness just after that had stopped answering. The witness returned, and the group went on from it. Once it had been relieved, it reported
writes that the group lacked, although the group had every one. `status` then warned falsely that guests might have read old data. Nothing was lost.

**The cause.** The old copy's last report still named the witness as the one to trust. `trust-survivor` overrules every drive that is away, which now included that one. It also had no report of the witness's last write, so it recorded that the group went on from nothing.

**The fix.** The command is refused while the drive that it would trust is not up. The group could not have gone on without that drive, so this costs only a repeat of the command.

**The test** is `loss::a_drive_that_has_just_gone_away…`, and it catches the planted bug `absent-drive-is-trusted`.
