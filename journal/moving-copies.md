# Moving copies: drains, the balancer and maintenance

**The problem.** Nothing moved a copy unless its drive was gone. Two defects came of that.

- *A campaign that never healed.* One drive was empty and its neighbour, with twice its share, was dropped as slow again and
  again. The run's log shows why it was empty: five rounds earlier it had failed, so all its groups were rebuilt at once on the only
  other drive in its rack. When it came back it looked new, and was given *new, empty* groups. We repeated just that on a quiet
  cluster with 64M of data: the rack's two drives ended with 64M and 0, in 12 and 6 groups of 18. With the balancer they end with 33M
  and 31M, of 12 groups. The dropping itself we could not bring back: the same campaign passed twice on the old code, once on a
  single core. Dropping a copy that is four times slower than the others is meant to happen.
- *The same twelve drives got 32 to 64 groups*, because founding began whenever some drive had under half its share.

## How many groups

The count is now a function of which drives are up, 32 copies for each, and never falls as more come up. So their order cannot
matter, and a drive that returns founds nothing. Whatever unevenness the order leaves is moved away for free, since the groups
are empty.

In a cluster that holds data, **data moves first and groups are founded after**. The other way round, every new group has a copy on
the new drives, which then take every new volume as well as their share of the old.

## What is weighed

| A drive's load could be | |
|---|---|
| Its number of groups, or their provisioned bytes | Thin volumes make either wrong by any factor. |
| The blocks it uses | It lags: a new copy is half there, and an old one is freed at a later checkpoint. Each move would seem to need another. |
| **The sum of its groups' sizes, with moves counted as finished** | The store keeps a tally for each group as directory rows change. |

The tally counts blocks present in a map, so it misses writes since the last checkpoint and counts small trims as data. Whether a
move *fits* is judged by used blocks instead.

A drive's target is its share by capacity, except that no rack can hold more than one copy of everything. Without that limit,
three racks of unequal size would look uneven for ever.

A copy goes from above target to below, and only if that narrows the gap. If the drive that needs it is busy, the copy waits
rather than go to the second best, from where it would have to move again. The least that growth can copy is the new drives'
share. These are counts from the real planner, on drives 60% full with groups that differ threefold
(`cargo test --release -p holdfast-manager balance:: -- --nocapture`):

| Servers of four drives | Copied, against the new drives' full share | Emptiest and fullest / mean |
|---|--:|--:|
| 12 + 3, in 3 racks | 0.97 | 0.950, 1.039 |
| 20 + 1, in 5 racks | 0.98 | 0.973, 1.025 |
| 20 + 10 | 0.97 | 0.957, 1.043 |
| 8 + 8, in 4 racks | 0.99 | 0.970, 1.049 |
| 8, and 4 with drives two and three times as large | | 0.959, 1.035 |

It is under 1 because it stops within the tolerance. We built no other planner to compare it with.

Three managers hear slightly different sizes, so they plan different moves for the same gap. Each batch therefore swaps a counter
too, and only one plan takes effect.

## A move is a rebuild with nobody missing

A manager adds a member, the primary counts it once it has caught up, and a manager removes the old one when the group serves with
three others. All of that existed. Three things were new, and none was in the first sketch.

- **The two ends of a move are one copy.** With three racks every move stays within a rack, often within a server. While both ends
  are counted, losing the other two racks would have left "two copies" to acknowledge writes on one machine. `GroupRecord::suffices`
  now replaces counting to two.
- **Gateways never learnt of new followers**, only of new primaries. But it is the followers that they ask when the primary dies.
  After both had moved, a failover would have waited a second for the gateway to ask a manager. It now fetches the route when a stream
  opens in a later config. We found both of these by reading.
- **A third member can drop out mid-move.** The simulator found a group that was left with exactly the two ends and one other, all
  needed, and a move that could never end. It also found a drain that was accepted on the strength of a silent drive, which had in fact
  been replaced by one that was draining. Only drives that are up count now. And it found that even an empty drive may not
  always be drained: it can be all that its rack has left to rebuild onto.

## Maintenance

Handing over primaries is not enough: every write waits for every counted copy, so a follower that falls silent stalls guests just
as long. Its copies must be uncounted first. A manager could do that in one swap, but only the primary knows whether the other two
are keeping up *now*. So the manager marks the member as excused and the primary proposes, at the cost of one more change of epoch.

The longest that a guest waited in the simulator, in virtual time with the shipped timers
(`holdfast simulate --profile rolling --seeds 0..30`): 9 ms during growth, 9 ms during a drain, and 21 ms while every server in turn
lost power in maintenance. Without maintenance that power cut costs about 450 ms.

The expiry is a length and not a time, because the cores read no calendar and managers' clocks need not agree.

## Not done

The balancer does not know how busy a group is. Groups are never split or merged, so one group larger than the tolerance stays
uneven. A rebuild chooses by number of groups, to spread over many drives, and leaves the rest to the balancer.
