# A rebuild trusted a record that had never served

**How it showed.** It was found in the review of [endorsements](survivor-waits-for-every-manager.md), and reproduced by the tests below. In a fork with a split network, two copies on one side drop the third, and are
never endorsed. The third goes on alone on the other side, with a new member. If those two drives were absent from the next rebuild, it called the first record certain, and guests read old data. The record of a survivor
that was held back had the same fault, if the two copies that it had left were absent.

**The cause.** A record was certain once all the drives that it waits for had answered. That holds only if it has served, or if there is one etcd.

**The fix.** While a record waits to be announced or endorsed, a copy that it has left behind must answer too. The exception is when all silent voters are in that copy's rack, so that it had nobody to go on with.

**What was rejected.** Asking only that a voter has taken the last announcement, as for any other silent copy. That was built first. But the losing side can begin an announcement too, with a higher revision, and a test showed that it passed.

**The cost.** If etcd is lost in the middle of a failover, and the dropped drive is absent together with one in another rack, the rebuild asks for it, or for `--accept-missing`. One dark rack alone still needs neither.

**Tests.** In `map_rebuild/groups.rs`, `a_failover_that_was_never_endorsed_does_not_show_that_the_dropped_copy_stood_still` and `nor_does_a_survivor_that_was_held_back_show_that_of_the_two_that_it_left`. The planted bug is
`rebuild-trusts-an-unserved-drop`. It has not been played on real processes.
