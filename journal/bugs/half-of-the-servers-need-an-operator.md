# Half of the servers needed an operator after a power cut

**How it showed.** Three servers of six had been serving every group. The site lost power, the same three returned, and nothing was served until `map confirm`.
Nor could they change a volume before the cut. The independent check's story is `managers-restart-in-the-dark`.

**The cause.** Either half may go on without the other, so neither can be sure that the other has not.

**The fix.** A half that has run alone for three seconds changes the electorate, to give itself a casting vote. It is then a majority, and the other half can no longer go on.
One etcd orders the two halves' attempts, and a restored one is exposed by any read quorum. Under a fork, only the half that most managers follow succeeds.
[The design](../../crates/core/manager/README.md#how-the-electorate-changes) has the argument.

**What was rejected.**
- A fixed casting vote, on paper. Half of the time, the three servers that are left would stop writing.
- Asking the managers before the drives have noted the change. The model shows a manager that testifies for one side, restarts, and testifies for the other.

**The cost.** While one half has the casting vote, the other is no write quorum, where it was one before. That begins as soon as the vote is proposed, even if too few managers run to grant it. The electorate has another field, so the map's format rose.

**What no design could avoid.** If the power goes before the half has recorded anything, its drives are just as they would be had the other half gone on.

**Tests.** `electorate::either_half_of_the_servers_makes_itself_a_majority_until_the_other_returns`, `the_half_that_was_dark_confirms_no_map_and_starts_no_gateway`,
`only_one_side_of_a_fork_takes_the_casting_vote`, and the model's `fails_if_both_halves_may_take_the_casting_vote`. The planted bugs are `no-casting-vote` and
`both-halves-take-the-casting-vote`. The tests in `silences.rs` need servers that are no read quorum, so they now leave two of six running, where they left three.

**The review** is that of [the failed drives](failed-drives-confirm-an-old-map.md). Its walks had 1,200 commands by exact halves, and no forks.
