# A scrub did not say what it had not compared, and a restart forgot what it had found

**How it showed.** By reading. `scrub --wait` succeeded without a word although a stalled group's copies had not been compared. And once a server had restarted, status
no longer said that two copies held different writes.

**The cause.** A copy that could not compare an object just went on, and the list of differences was in memory.

**The fix.** Each drive counts the objects of counted copies that it read but did not compare, and `scrub --wait` prints how many there were. It does not fail for
them, since any change of epoch interrupts one comparison. Each copy saves its first difference, which keeps up the alarm. The next scrub finds any others.

**Tests.** `a_scrub_of_trimmed_blocks_takes_many_turns` and `a_restart_does_not_forget_that_copies_disagree` catch the planted bugs `scrub-hides-what-it-skipped` and
`restart-forgets-disagreement`.

**The review** found that a saved difference would outlast its object, if the copy learned of a merge by a sync. A block that is pulled now ends its dispute too.

**The cost.** One counter in the API, and one row of metadata for a copy that differs.
