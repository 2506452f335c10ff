# A drive was trusted and overruled by one command

The simulator found it, with seed 10135 of `attrition` in `every_rare_path_runs`, after other fixes had reshuffled the seeds.

**How it showed.** Both counted copies of a group were lost, and an operator trusted its witness just after that had stopped answering. The witness returned, and the group went on from it. Once it had been relieved, it reported
writes that the group lacked, although the group had every one. `status` then warned falsely that guests might have read old data. Nothing was lost.

**The cause.** The old copy's last report still named the witness as the one to trust. `trust-survivor` overrules every drive that is away, which now included that one. It also had no report of the witness's last write, so it recorded that the group went on from nothing.

**The fix.** The command is refused while the drive that it would trust is not up. Any other groups are dealt with first.

**The cost.** If that drive is cut off from the managers alone, its group now waits until the cut ends, and `status` goes on advising the command that is refused. `accept-loss --all` is refused too, since it trusts survivors first; name the other groups.
A testing model of the fix found that, in 3 runs of 3. At first the refusal also held up every other group of `trust-survivor --all`. With the drive killed, paused or blanked, none of 6 runs went wrong.

**The test** is `loss::a_drive_that_has_just_gone_away…`, and it catches the planted bug `absent-drive-is-trusted`.
