# One limping machine slows nobody

## The problem

A commit waits for all three copies, and a flush for all 16 of its volume's groups. A primary dropped a copy only once it had been
50 ms late for 450 ms. So a server that lost 2% of its packets, or paused for 20 ms in every 100, multiplied everybody's p99, and status
said "Healthy". A server that was slow enough to be dropped did no better. It came back as soon as it had caught up, it held its groups
back through its credits while it did so, and it went on leading the groups that it led.

[docs/operating/limping.md](../docs/operating/limping.md) describes what we built, and has the measurements.

## Who judges

**Each primary, by itself,** was how it worked. A primary sees three writes a second for some followers, cannot tell their slow link
from its own, and knows nothing of how many other copies are out. A primary that limps never suspects itself.

**The managers** hear every shard each second already, and had a way to take a drive out without a stall: the excuse that maintenance
uses. So primaries only count, and managers judge. The verdict goes in the same record as maintenance, which makes the limit of one rack
hold across managers. The cost is time: three seconds for a grave limp, and about seven for a mild one. So the primary's own rule stays,
for what is too slow to wait that long.

We did not build the first to compare. It cannot meet the limit on how much is out.

## What is measured

Latency by itself would need a threshold for each kind of hardware. We count **lateness** instead: how long the last copy kept the
others waiting, on the same write. It is zero when all are slow, and it is exactly the time that leaving the copy out would save.
Counting it at six thresholds costs a few bytes for each follower, and lets the comparison choose the one at which a suspect stands out.

## What went wrong

- **Lateness alone accused the innocent.** On seven small virtual machines, whose calm p99 was 20 ms, the first version took out a second
  server in four runs of five, for being 2 ms late with 2% of its writes against its peers' 0.3%. That was true, and harmless, and it
  used up the limit on how much may be out. Copies now also report how long each stage took, and lateness counts only where it lies beyond the peers' own tail.
- **The worst limps left no evidence.** Behind a very thin link a follower was dropped within half a second, and never caught up, so it
  was never timed. It still led its own groups, and p99 stayed at 3 s (2 simulator seeds of 120). A primary now also reports a follower
  for as long as it is overdue.
- **That report then blamed the server for its drive**, since the last acknowledgement was older than the wait. It is now made only once
  either the drive's time or the server's silence explains the wait.
- **A thin link cures itself by being dropped.** Its queue empties, it rejoins, and the queue fills: five changes of members in three
  seconds, just ahead of the verdict. The rest after a second drop is now 3.6 s, up from 0.9 s. That left 3 seeds of 180, in
  which the resting drive gave no evidence. One that was very late just before is now taken to be so while it rests.
- **Paths got the blame for a lossy server** in the accusing rack, when the loss was too slight for the server itself to stand out. A
  path now needs 2% of its writes to be late.

A copy on probation could simply be dismissed whenever it lacks credits. But it has none until its first acknowledgement, and a large
write must ask for more, so a sound copy would never pass. Hence the backlog at the primary.

## When everyone is slow

An independent check saw healthy servers left out on overloaded cores. Busy programs beside the cluster did not reproduce that, in eight runs.
Offering the cluster more than its own cores could do did, at once. We logged every report that a manager got in 31 runs, calm, overloaded
and limping, and replayed them through variants of the rule.

In an overload the servers are not equally slow. One is late by 32 ms with 3% of its writes, while its peers
take that long with 1%. But its peers take 16 ms with 12% of theirs, so leaving it out gains little. The rule had looked only at the highest
threshold at which anything happened.

| A suspect must be late by some span twice as often as its peers | Runs with too little CPU in which something was blamed | Real limps found, of 6 |
|---|--:|--:|
| Take that long (the old rule) | 7 | 6 |
| **Take half that long** | 0 | 6, but 1% loss 6 s later |
| The same, and its worst second is ignored | 0 | 6, but the losses 2 and 8 s later still |
| The same, and as often as they take a quarter of it | 0 | 5 |

The second row is also the target restated: a limp matters if it doubles the tail.

## What real processes showed

- **A lossy primary got others blamed.** The rack to ignore was chosen by its own share of late writes, so a rack with three writes could be
  ignored in place of the one with the lossy server. We now ignore the rack whose absence changes the sum most.
- **A server that one rack alone wrote to passed for a path**, and its groups churned until they had been led from elsewhere. Its own timings as a
  primary are now the second witness. At first any slowness of its own counted, and the simulator's fast clocks then made servers out of paths.
  It must now be about as slow, at the same threshold.
- **One hiccup became a limp.** A resting drive's last late write was repeated as evidence for 10 s. It must now have been late for a second.
- **A copy that had just been counted was dropped again** if a manager changed the record before it had been activated. That earned it a rest,
  and the limping copy that it should have relieved stayed counted.
- **A group on two copies took 950 ms to replace a silent primary.** The third drive said that it had heard the primary lately, and was not asked again until
  the poll went stale. It now checks for itself, and the stall is 120 to 150 ms.
- **An overloaded network dropped its busiest server**, in both of two runs. Gateways keep 100 ms of queue there, and primaries tolerated 50. They now allow for
  the queue that pings meet, and [roll calls](noticing-silence.md#asking-the-others) ask whether anyone hears the server.
- **A full drive stayed on probation for ever**, because it had no room to catch up in. It is now rebuilt elsewhere, and lack of room does not prolong a probation.

## Probations no longer double

Each relapse used to double the probation. A drive that had had three bad minutes then stayed out for 92 s after its cure, and eight simulator seeds
failed for that. We could have given the story more patience. But the doubling was meant for a limp that a probation cannot see, and it dealt with that
slowly: five relapses and 21 minutes on two copies before a rebuild began. Now each probation is 20 s, and the fifth conviction starts the rebuild, after
about two minutes on two copies. The price is that such a limp returns every 40 s until then.

## What still fails

On builds from `ae260f9` on:

| Profile | Seeds | Failed | |
|---|--:|--:|---|
| `limp` | 9,331 | 0 | 5,746 of them had the trial described below. Each costs 3 s of CPU, so the 50,000 that we wanted did not fit. |
| `busy` | 1,067 | 0 | |
| `stall` | 13,787 | 3 | In each, the fault came while the balancer was changing the group's record. |
| `congested` | 368 | 1 | Seed 3014: the link stayed full, but the guests' backlog took about 6 s to drain, against 5. |

The stalls had three causes, which [have since been dealt with](bug-stalls-outlast-their-budgets.md):

- A copy withholds its vote until its last activation is durable, and is asked again only after 50 ms. That breaks the budget when a server is killed just after a change of config.
- A drive that has just turned slow is waited for in two peerings in a row, 450 ms each, since nothing is remembered from one config to the next.
- A group is handed to a drive of the very server that gateways cannot reach, and their complaints must mature again. If that was the gateway's only group on the shard, the
  gateway also forgets how long the shard has been silent (`Routes::adopt`).

A trial that gave the vote as soon as it could, and kept the gateway's link, failed 2 seeds of 14,593, both of the third kind.

## How long groups spend on two copies, and the risk

| The limp | A group counts two copies for |
|---|---|
| Ends | As long as it lasted, and then about 30 s: up to 12 s for the evidence to age, and 20 s of probation. |
| Comes back soon after each return | Four such spells, and then the time of a rebuild |
| Goes on | 10 minutes, and then the time of a rebuild, which is planned at 15 minutes for 20 TB |
| Goes on, with no other drive to go to | Until it is mended. Status and the alert say so. |

Suppose that among 300 servers one is always on probation. Then 1% of all groups count two copies at any moment, and the limit of one rack's worth caps that at a fifth.

Before, a mild limp never cost a copy. But two counted copies are not all that there is. The witness has every write since the copy
was left out, and the limping copy has everything from before, and usually from since as well. So every block is still on three drives
in that time, unless the group has no standby that can be its witness.

- **Both counted drives die.** At 1% a year for each, the chance that two given drives both die within 25 minutes is about 2 in 10¹³.
  A server has 384 groups, so that is 1 in 10¹⁰ for each limping server that is rebuilt. This assumes that they fail independently. The
  blocks would still exist, but the group would stall for an operator.
- **One of them dies.** That is about 4 in 10,000 for each such server. The group stalls until the limping copy has been recruited, and
  then runs at its speed. That stall measured 120 to 150 ms for a silent server, against 110 for a group of three.
- **The racks lose power one after another.** This is the likely one, and the reason for witnesses. The simulator's `limp` profile cuts
  the racks in turn while a copy is on probation, and no group may need an operator.

The chances are arithmetic, and were not measured.
