# Most managers, or nothing

**The problem.** With two etcds and a split network, one manager [listed volumes as they had been](bugs/manager-beyond-a-split-shows-old-volumes.md), and
[gave leases to a copy that the other side had dropped](bugs/a-survivor-beyond-a-split-answers-reads.md), whose old gateway then read stale data. The second entry proves that no design avoids this while one
manager alone may grant a lease and two may take a volume over. We had kept the lone manager. We now give it up: in the documented layout, etcd is down whenever two managers' machines are.

**The rule.** Whatever could be stale rests on most managers, and so does whatever makes it stale.

| Could be stale | Needs | Makes it stale | Needs |
|---|---|---|---|
| An answer | Most managers have acted on nothing that the map lacks | A command that succeeds | Most follow it |
| A survivor's lease | Most managers grant it | A failover, or an announced change | Most have endorsed it, or testified to it |

**What the model changed.** `splits.rs` was extended, and `answers.rs` written, before any code. Our first plan was to gate the lease and delete endorsement by drives. That left two ways to a stale read, which are now mutants that fail.

- An announced change could also be released by a read quorum of drives in the place of most managers (`OnlyManagersBreakTies`). That went too.
- A manager endorses a failover, restarts on the other side, and hears the failover's follower before that has heard of it (`LeaseNeedsEveryRival`). The old rule was content with any one other copy. A manager must now have heard both.

**What was rejected,** on paper.

- One manager grants the lease on the others' testimony. A testimony would have to say which drives its author has heard. Asking each manager needs no new message, and each applies its own rule.
- Keeping endorsement by drives, and having only takeovers need most managers. One manager could then still fail over. But leases would go on after the new epoch began, so every takeover would have to wait them out.
- Asking only once, after the call is decided. A manager can move from a fork to the etcd that it was copied from between the two, and would then vouch for an answer from the older map.
- A casting vote for the first of two managers. It would spare one of the two, at the cost of a special case in three quorums.

**What it cost.** Two round trips between managers for each call, and three reads of etcd for each lease. Testimonies moved from HTTP, where they were fetched every 1.5 s, to the wire, where the core asks for them. So the simulator now loses and delays them like any message, and its excuse `answer-from-a-fork` is gone.
One manager of three no longer makes a failover, answers a command, or lets a last copy answer reads. One of two does not either.

**Tests.** `forks::a_manager_beyond_a_split…` and the three after it, `splits::a_survivor_beyond_a_split…`, `a_manager_gives_no_lease…`, `a_failover_waits_for_a_second_manager` and `a_lease_needs_most_managers…`.
The tests and the two outside stories that had one manager make a failover now require that the group waits, and goes on when a second starts.

**What the simulator found.** In `lostmap` seed 85, one of two managers remembered the side of a fork that was given up, there was nothing to rebuild, and the other manager could no longer answer alone.
The refusal already says to restart that manager, so the simulated operator now does: once, only after a fork, and only if nothing but the manager's own memory speaks against the map.

## Attacked by a separate model run

Nothing broke. On real processes under load, once each: the four stories of forks, `cut-off-rack`, `broken-links`, `shifting-partitions`, `managers-restart-in-the-dark`, and the two that were changed.
The new story `one-manager-away` freezes and kills each manager in turn. Every command succeeded at its first try, groups failed over, and equal growths added up. The machine was too busy to time any of it.

Not tried: a fork while processes disagree about how many managers there are. Two of three need not meet three of five.
