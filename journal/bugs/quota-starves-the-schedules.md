# A quota starved a project's schedules

Found by a separate model run that tested the commands.

261 of 1,200 volumes got no snapshot in two periods. Up to 16 were planned at once, each swapped the project's tally, and so one landed.

The tally is now swapped only if the quota limits what is added, and then one swap takes all of a round's snapshots. Their intents stay apart, so a stalled volume holds up no other. A change to one of them fails that round's swap.
The test is `answers::a_quota_holds_up_no_schedule`.

**That was not enough.** The script still left out over 200 volumes, which was put down to an overloaded machine. But so did its control, at a steady 11.5 snapshots a second, while release 2 beside it kept up.
Another fix had made each snapshot compare its project's record, and a manager lets only one edit at a time have a key. So each of three managers landed one of the 16 in each round.
Edits that only compare a project's record now share it (`etcd/session.rs`). The test is `the_volumes_of_one_project_do_not_wait_for_each_others_snapshots`.
