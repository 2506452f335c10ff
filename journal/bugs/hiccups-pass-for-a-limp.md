# Hiccups passed for a limp, and a probation did not end

**How it showed.** In one simulated flush storm, a sound server was taken for limping, and was still out a minute later. Its drives were like all the others: one flush in 16 took up to 200 ms.
We reproduced it by giving one server a slow link for 10 s and then curing it. In 23 seeds of 53 it was not back within a minute. After ten minutes such a server is rebuilt elsewhere.

**The cause.** The managers compare shares of late writes. Primaries gave them those shares, but added three kinds of evidence that were meant for limps so grave that no write is ever timed. Hiccups set off all three.

- Each tick of a wait beyond 50 ms counted as one more late write. So one hiccup counted up to 15 times, which beat the test for chance. For a copy on probation these counted at the highest threshold, and for its peers they did not.
  If the group had been quiet, they were also held against the server, because it had not been heard for a while. Nobody had asked it anything.
- A copy that was catching up was reported only when it was late. So one hiccup made its share 100%.
- A drive that rests is taken to be as late as it last was, if that had lasted a second. Any two hiccups that were a second apart passed for that.

**The fix.** A wait of up to 200 ms counts once, when it ends. By then a server has also had time to answer a prod. A copy that is catching up is timed on every write, and is late only beyond 50 ms.
A spell of lateness ends when it has had as many quick writes as late ones. None of 148 seeds of the reproduction then failed.

**Tests.** `a_probation_ends_among_erratic_drives` is the reproduction. The others are `a_drives_hiccup_is_one_late_write_and_is_not_held_against_its_server`, `a_copy_that_is_catching_up_is_judged_by_its_quick_writes_too`
and `hiccups_with_quick_writes_between_them_make_no_spell`. Each has a planted bug.

**The cost.** A copy that stops answering is first reported after 200 ms instead of 50.

**What is left.** The verdict is statistical. With such drives and only some 30 writes a second, one of them really is late with a quarter of its writes for 12 s now and then, and is left out
for half a minute. That was so in 2 of 272 runs of 15 s, as in 2 of 146 before. A witness takes its place meanwhile.

**The review**, by reading, found no flaw. The story of slow gateways now passes over a lead that goes to a drive which a move has just put first, and is otherwise as strict.

## The rest of the review of the statistics

The allowance for [clocks that differ](limping-leader-is-timed-by-nobody.md) is right for rates within 20% of each other. It hides a slow link from a primary's own timings only if that adds less than a quarter of the drive's time, and followers'
lateness does not use it. Two more bugs are [in an entry of their own](thin-link-is-waited-for.md).

**A reviewing model** tried it on real processes, once each. Drives that took 20 ms, 120 ms, 600 ms and 3 s over each request were left out after 3, 4, 4 and 9 s. The first two stayed out until they were cured, and were back 32 and 33 s later.
A server that caught up on 100 MiB under load was not blamed in three restarts.
