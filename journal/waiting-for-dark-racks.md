# Waiting for dark racks

## The problem

With [witnesses](witnesses.md), a group should need an operator after a power cut only if it has lost two drives. In the simulated fleet of
45 servers, two seeds of nine still had groups that lost one drive and waited. We made the run print such a group's record. It told this story:

1. The first copy's rack went dark, and one standby with it. The other standby became the witness.
2. Ten seconds later the second copy's rack went dark, and the witness with it.
3. The first copy had been silent for `--urgent-grace` by then, so a manager at once gave the survivor a new member, in a fourth rack.
4. The member caught up and was counted. Both standbys were dark, so the group served from two drives with no witness.
5. The rest of the site went dark, and one of those two drives did not return.

In the simulator a new member is filled at once. At real size that takes minutes, and the story ends worse: the survivor goes dark while it
is the only whole copy. If it is then among the drives that do not return, the group has lost saved writes, although two copies are back.

Our first guesses were a gap in the record's past terms, and a race while the witness is chosen. Neither had anything to do with it.

## What we changed

**Standbys are replaced together with the new member,** if none of them is up. That mends step 4.

**Managers wait for racks that are dark.** That mends step 3. The wait is counted from when the last missing copy fell silent, and not the first.
It is the usual ten seconds with one rack dark, a minute with two, and the full ten minutes with three or more. With three racks dark, some groups
have no copy at all, and the site is not serving properly whatever we do. A drive that is known to have failed, or that is silent in a rack
which has power, is given up as soon as before. So a rack's cut beside a server that was already dead stalls nothing for longer than it did.

The price is paid when exactly two racks are lost for good. Writes to the groups that had a copy in both, 3% of them with 15 racks, now wait for a minute
instead of ten seconds. Reads go on.

These runs had 45 servers of 4 drives, 1,920 groups, and two drives that never returned. Each is one seed.

| Racks go dark over | Before | After | Groups given a new member while they had one copy, after |
|---|---|---|--:|
| 2 minutes | Failed: 46 groups did not serve | None waits | 0 |
| 10 minutes | Failed: 116 groups did not serve | None waits | 96 |

At 45 servers of 8 drives and a cut over 10 s, seeds 1 to 24 all pass.

## What that left open

A group could still go on from one whole copy just before the site went dark, and was then lost if that one drive did not return. That happened if the
first two racks were dark for a minute before a third followed, or if the cut lasted more than ten minutes. It also happened, after only half a second,
to a group that already had a new member because of a move or a rebuild. [Losing a lone survivor](losing-a-lone-survivor.md) tells how that was closed.

## Why the fleet's run had become so slow

Nothing was quadratic. A profile showed the time spread over the shards' ticks, and standbys have added two thirds to the routes that each tick visits.
The staggered cut itself costs about as much as all the rest of the run. Memory went mostly to journal blocks that hold one short entry each.

| At 300 servers, on 8 virtual cores | Until the groups are founded | Memory once the volumes are attached |
|---|--:|--:|
| One thread | Stopped after 172 s | |
| Shards on all cores | 166 s | 20 GB |
| Timers on whole milliseconds, so that ticks share a step; and huge pages | 73 s | |
| Simulated drives leave out runs of zeros (on another, slower machine) | 129 s | 7 GB |
