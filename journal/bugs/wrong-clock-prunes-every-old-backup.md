# A wrong clock pruned every old backup

**Found.** A separate model run that tested backups found it. With the clock of `backup run` two hours slow, eight runs made eight backups, and pruned all six earlier ones.

**Cause.** It compared a manager's date with its own machine's, so the volume stayed due.

**Fix.** `backup run` takes the median of the `Date` headers of the managers. A field in the API would have come from whichever manager answered first, and release 2's managers would lack it. Each scheduled backup records its period. A period that has had its backup gets no other, and `--keep` counts periods.

`--keep-within` counts back from the earlier of the two newest backups. Capping the newest by the local clock was the other choice, but fails when one wrong clock serves both.

**Test.** `a_wrong_clock_makes_no_backup_due` and `each_rule_keeps_what_it_says`.

**Cost.** `--keep-within` keeps about one backup more. A frozen manager delays each run by 8 s.
