# Both counted copies were lost before their witness had its delta

**How it showed.** A copy was out, and the other two were destroyed just after an epoch had begun, or while a new witness was still fetching what the last one
had saved. Running drives held every saved write, and yet only `accept-loss` restarted the group. The simulator met the first case in 4 of 200 seeds, and its plots had been made
to wait for the delta. The second lasts for minutes after a long outage.

**The cause.** A witness [took its delta in the background](staggered-cut-two-dead-drives-lose-group.md). Until it had, nobody could tell which unsaved writes the epoch
had begun with, and a guest may have read those. And a successor could take only one drive's delta.

**The fix.** No epoch serves until every witness has a durable delta. To keep that short, a new witness's base is the last settled write, and it widens the delta in the
background. Meanwhile a successor takes the earlier witness's delta first. [The replica's README](../../docs/design/current-copies.md#can-partial-copies-make-a-whole) has the rules.

**What would not do.**

- Making only new guests and snapshots wait for the delta would have left failovers as they were. But others see unsaved writes too: a guest whose resent write is
  refused for want of room, and a trim that is judged to need no marker. Each would have needed its own guard.
- Waiting for the whole delta would stall guests for minutes whenever a witness is replaced.

**Tests.** The rules went into `testing/model/src/witnesses` first. Its property that two lost copies lose no group has lost its exception, and now covers a replaced
witness. Four new rules each have a search that fails without it. The rule that a delta ends with its epoch left the model, where no witness now gets a write without one.
The simulator's `twolost` plots and `an_old_copy_and_a_witness_make_up_for_two_dead_drives` no longer wait for a delta.

| A careless version | Its planted bug |
|---|---|
| Serves before the delta, or waits for all of it | `epoch-serves-before-the-delta`, `guests-wait-for-a-wide-delta` |
| Keeps a base although it has missed writes, or has begun to take some back | `delta-goes-on-across-a-gap`, `delta-reaches-what-was-undone` |
| Joins no deltas, or joins two that do not meet | `earlier-witness-is-ignored`, `deltas-are-joined-across-a-gap` |
| Believes the earlier witness beyond the later one's base | `earlier-witness-keeps-its-tail`, `earlier-witness-replaces-a-marker` |

**What the review found.** In the simulator, a recruit that had caught up and had not yet been activated was not taken for an old copy, since only an activation or `settled` showed
that a copy was whole. It now says so itself (`caught-up-copy-is-no-old-copy`).

**The cost.** A failover now waits for the witness's delta: a few round trips, a row for each fence, and up to two flushes. They run beside the follower's own sync, which
has the same steps. A witness that is slow with it is replaced, as a late copy is dropped. The wire protocol and the copies' metadata changed.

**What is left.**

- A drive has one record of its delta. If it is replaced and named again, it forgets the earlier stretch until it has widened the new one, and so has the witness in between.
  That has [since been fixed](witness-forgets-its-earlier-delta.md).
- Writes that a group saved with no witness at all, or whose only witness is destroyed too, are on no drive. No design can save those.
- A copy that goes dark with an unsaved write had lost the block beneath. That has [since been fixed](block-beneath-a-cut-off-write.md).

**Rerun.** The outside check's story `two-dead-drives-and-a-new-witness` passed in 1 run of 1, and the three older scripts about two dead drives each said kept in 1 of 1. The fleet of 300
servers has not been run again.
