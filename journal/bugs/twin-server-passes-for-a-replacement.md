# A twin server's first report passed for a replacement

It was the known issue `a_twin_servers_first_report`.

**How it showed.** A second machine was started under the name of a running server. Managers heard of other drives in that server's slots, wrote the real ones off,
and began to rebuild them.

**The cause.** A manager knows of a twin only once the first machine has reported again. Until then it believed the slot at once.

**The fix.** What a slot holds now says nothing about a drive until the slot has stayed the same for 4 s, in which a running server reports four times. That also
covers a twin whose own drive has failed, and a manager that has just started and hears the twin first. A slot that is starting still counts at once, since that writes nothing off.

**A reviewing model** broke the first version, which counted from when the drive was last up. A drive that was hung, or took long to start, was written off by the twin's first report
as before. `a_twins_first_report_does_not_replace_a_drive_that_is_reported_but_not_up` shows that. Another read the second version, and found nothing.

**Why it goes by time.** We looked for a mark of the machine, such as its address. But a new machine with new drives under the old name is a proper replacement, so only
the first machine's silence can tell the two apart. If that machine is cut off from the managers for longer, its drives do count as replaced.

**Tests.** `status::a_twin_servers_first_report_does_not_pass_for_a_replacement` is the known bug's test as it was, and catches `twins-first-report-is-believed`.
`two_servers_under_one_name…` now also silences the first machine for seven seconds, so that it still needs the older guard.

**The cost.** A drive that is replaced, or fails to open, is written off 4 s later.
