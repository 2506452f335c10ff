# Status often named no full drive while guests were refused

Promise C10. The independent check found it, with the story `full-drives-are-named`.

**How it showed.** A guest mixed writes and trims on a drive at the brim, and got ENOSPC dozens of times a second. `status` said that no space was left only about half of the time, and once not for ten seconds.

**The cause.** A report said whether the drive was full at that instant. Half of the time the store was freeing what the last trims had left, which does not count as full.

**The fix.** A drive is also reported as full for 3 s after it has told a primary so, unless it has regained its headroom.

**Tests.** `a_drive_that_refuses_writes_between_its_reports_is_reported_as_full` catches the planted bug `fullness-is-sampled`.

**The cost.** A drive that stays over 92% full is called full for up to 3 s too long.

**The review**, by reading, found no flaw, but notes that managers also go by this report, so for those 3 s they may replace the drive as a standby or give up a rebuild onto it.
