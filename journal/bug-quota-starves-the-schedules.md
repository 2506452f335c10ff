# A quota starved a project's schedules

Found by a separate model run that tested the commands.

261 of 1,200 volumes got no snapshot in two periods. Up to 16 were planned at once, each swapped the project's tally, and so one landed.

The tally is now swapped only if the quota limits what is added, and then one swap takes all of a round's snapshots. Their intents stay apart, so a stalled volume holds up no other. A change to one of them fails that round's swap.
The test is `answers::a_quota_holds_up_no_schedule`.

**Not shown to be enough.** The first script still left out over 200 volumes in two runs, on a machine that was heavily overloaded. Its control was not run there.
