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

## How long groups spend on two copies, and the risk

| The limp | A group counts two copies for |
|---|---|
| Ends | As long as it lasted, and then about 30 s in the simulator: up to 12 s for the evidence to age, and 20 s of probation |
| Ends, after n relapses | The same, with a probation of 20 s × 2ⁿ |
| Goes on | 10 minutes, and then the time of a rebuild, which is planned at 15 minutes for 20 TB |
| Goes on, with no other drive to go to | Until it is mended. Status and the alert say so. |

Before, a mild limp never cost a copy. But two counted copies are not all that there is. The witness has every write since the copy
was left out, and the limping copy has everything from before, and usually from since as well. So every block is still on three drives
in that time, unless the group has no standby that can be its witness.

- **Both counted drives die.** At 1% a year for each, the chance that two given drives both die within 25 minutes is about 2 in 10¹³.
  A server has 384 groups, so that is 1 in 10¹⁰ for each limping server that is rebuilt. This assumes that they fail independently. The
  blocks would still exist, but the group would stall for an operator.
- **One of them dies.** That is about 4 in 10,000 for each such server. The group stalls until the limping copy has been recruited, and
  then runs at its speed. Before, it would have carried on after an ordinary failover.
- **The racks lose power one after another.** This is the likely one, and the reason for witnesses. The simulator's `limp` profile cuts
  the racks in turn while a copy is on probation, and no group may need an operator.

These figures are arithmetic, and were not measured.
