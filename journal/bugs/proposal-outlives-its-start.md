# A displaced drive's proposal could still be accepted

[A review](../whose-drive-it-is.md#a-displaced-namesake-ran-on) raised it, and a test with scripted servers showed it.

**How it showed.** One manager accepted an original's proposal, and another counted its clone's start before etcd had the swap. The original then changed its group, and could have left the good copy out.

**The cause.** The start was checked in the manager's mirror, and the swap compared only the group's record.

**The fix.** It compares the drive's record too. One drive's proposals still share a transaction.

**The cost** is one more comparison in each such swap, which was not timed. **The test** is `a_proposal_that_a_later_start_overtakes_changes_no_group`, and the planted bug `proposal-outlives-its-start`.
