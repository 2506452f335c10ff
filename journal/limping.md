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

The stalls had three causes, which [have since been dealt with](bugs/stalls-outlast-their-budgets.md):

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

## Every measurement

`scripts/bench-limps` makes all of these figures. It runs six servers with two simulated drives each, three managers and a hypervisor, with
TLS, 1,500-byte packets and Debian's congestion control. The load is `holdfast bench --shape database` at 1,000 commits a second on 16 volumes,
which with its checkpoints is 23 MiB/s. Every answer is checked. Each case gets a new cluster, 15 s of calm, and then the fault.

**One machine** means seven network namespaces on a quiet host. **Seven machines** were 4-core virtual ones, about 2 ms apart, on shared hosts.
Those limp of their own accord now and then, and each figure for them is one run unless it says otherwise. "Before" is `e33b3c0`.

### One server limps

Commit p99 from 10 s after the limp began, as a multiple of the same run's calm p99. The target is at most 2. On one machine, the two builds
alternated three times on six cores, and the calm p99 was 6 to 13 ms.

| One server of six | One machine, before | One machine, now | Seven machines, now: ms in the calm, and limping |
|---|--:|--:|--:|
| Loses 2% of its packets, both ways | 19, 44, 73 | 0.8, 1.3, 1.5 | 42, 18 |
| Loses 1% | | 0.9 (one run, on an earlier build) | 9, 13 |
| Its packets are 10 ms late | 4.2, 5.6, 6.9 | 0.7, 1.0, 1.1 | 10, 10 |
| Pauses for 20 ms in every 100 | 2.1, 2.7, 3.2 | 0.6, 1.1, 1.1 | **13, 31** |
| One drive does 500 requests a second | | 0.6, 0.9, 1.0 | 26, 9 |
| Its link carries 50 Mbit/s | 10, 37, 125 | 0.6, 1.0, 1.1 | 20, 12 |
| Its link carries 20 Mbit/s for 3 s in every 6, for five minutes | | 0.6 (one run) | 7, 9 |

In the run that missed, the right server was left out after 6 s. The p99 stayed high for 11 s more and then fell to 8 ms with no further change
of members, so we suspect the machines. In the slow drive's run on seven machines, its whole server had been left out for its own slowness before the
fault began, so that figure shows little. Under the limp that comes and goes, no group changed members more than once on one machine, or three times on seven.
In one run of the thin link on one machine, a healthy drive was left out as well, and a group changed members five times.

**That needs cores to spare.** On a host that was up to three times overloaded, the thin link was found as quickly, but [5 runs of 14 missed the target](bugs/failovers-feed-themselves.md#a-thin-link), and the worst had 28 times the calm p99.

**The first seconds are not covered.** Until the limper is out, guests wait for it. On one machine the longest wait of any request was 30 to 60 ms
under loss or pauses, up to 170 ms under delay, and 1.7 to 4.3 s behind the thin link, which carries about half of what that server needs.

### Everything is slow

| | Target | One machine | Seven machines |
|---|---|---|---|
| 0.3% loss on every link: p99.9 | Under 20 ms | 12 ms | **150 ms**; 57 with BBR. It was 61 and 40 in the calm. |
| The same, without the socket option of Linux 6.15, after `holdfast tune-tcp` | Under 20 ms | 16 ms | **109 ms**; 32 in the calm |
| The same, without `holdfast tune-tcp` | | 226 ms | |
| Copies dropped under that loss | None | None | None in two runs. **In the third**, the slowest machine was left out. |
| Twice the load that 100 Mbit/s links carry: share of the peak rate | 80% | 89% in both of two runs | 81% |
| Then half of that load: p99 before, and from 5 s after | As before | 36 and 35 ms; 61 and 44 | 30 and 40 ms |
| Copies dropped in that overload | None | None | **Four primaries were replaced** |
| Three busy programs for each core | Nobody is left out | Nobody | |

Between machines that are 2 ms apart, repairing one lost packet takes several of those round trips, and Cubic then holds a connection to about
10 MB/s by calculation, so commits probably wait behind checkpoints. The one run with BBR did better, but missed too.

### Something fails

The longest commit wait, in ms, as the median and the worst of six failures.

| | Target | One machine | Seven machines |
|---|--:|--:|--:|
| Nothing | | 15 to 82 | 25 to 126 |
| A server is killed | 30 | 15, 17 | **36, 49**. On an earlier build **49, 103** |
| A server falls silent | 150 | 108, 115 | 135, **173**. In a noisier run **247, 606** |
| A server falls silent while another is on probation (four failures) | 150 | 134, **153** | |
| A drive falls silent (`holdfast-lab stall`, on an earlier build) | 150 | 123, **155** | |
| A rack falls silent, sometimes with etcd's leader | 500 | 298, 346 | 246, 451 |

A failover is about ten round trips, so 30 ms cannot be met at 2 ms each. A silent server is given up after eight times the longest recent
delay, so machines that hiccup for 40 ms wait for 320.

### In the simulator

`holdfast-lab simulate --profile limp` holds each of these limps, and a slow path, to twice the calm p99 or 2 ms more, in virtual time.
`--profile endurance --seed 1` runs an hour of peak load on twelve drives. It made 32 million writes, and no copy was dropped.
[The journal](#what-still-fails) lists the seeds that still fail.
