# On many machines

[docs/scale.md](../docs/scale.md) has the figures. This is how we got them, and what is still wrong.

## The method

`holdfast bench` already kept a ledger for each volume, so it needed only a common start and histograms that add up. The machines act
by the clock and never speak to each other, which also makes a cut simultaneous on all of them.

The fleet's simulator is a second, lean world around the same cores. The small one audits after every event and scans all links when a
machine returns. We did not try it with 600,000 links.

## What broke between 6 and 95 servers

**Packets, not bytes or our CPU.** With 20 µs flushes and 2,000 commits a second, a server took 319, 310 and 287 µs for each write at 6,
24 and 95 servers, while p50 went from 3.7 to 12 ms. A program that sends only a commit's six packets also slowed with size, and carried
a third as much on 95 machines as on 6. We expected three shards to beat one. They did worse, probably because they spread the same
messages over more connections: on 24 machines one shard carried 6,667 a second, and three collapsed.

**Three of nine packets say only "held".** With drives that take no time, those share a packet with "durable", and on 95 machines p50 /
p99 at 2,000 a second fell from 12 / 142 ms to 5.1 / 31. A copy whose barriers take microseconds could hold its first report back for
the second. That is the next thing to build; we have not.

**Overload feeds on itself.** The case with three shards on 24 machines, one run each:

| | Carried, of 160,000 | Moves for a gateway | Takeovers | Copies dropped as slow |
|---|--:|--:|--:|--:|
| At first | 79,000 | 6,347 | 1,669 | 1,171 |
| [Searches repeated every 100 ms](heartbeats-on-demand.md), not every 5 | 149,700 | 489 | 247 | 2,398 |
| And no complaint of a primary whose replies still arrive | 145,800 | 130 | 309 | 2,438 |

The last change did not raise throughput. We kept it because a primary that is answering should not be moved. The first row also ran on
partly different machines and older code.

What remains is that a congested *path* makes a healthy copy look four times slower than the others. It is dropped, catches up over the
same path, and is dropped again. Filling 64 volumes at once on each of 94 gateways caused 62 GB of such catching up. No data was wrong,
but "a busy cluster drops nobody" holds only while it is evenly busy. [It no longer does](bugs/failovers-feed-themselves.md) in the simulator.

Attaching was no trouble: 12,762 volumes were created and attached in 32 s on 95 machines, with three callers on each.

## Why there was no run on 300

It was to follow only if the smaller ones passed. At the full load the network gave out. At 2,000 a second p99 grew fivefold. At 500 and
1,000 the ratios came out near 1.5 or under, but only because the run on 6 machines had been disturbed, twice, and a bad baseline is no pass.

## Two tests that were changed

- The ambush with an old image beside damage needs a later batch to vouch for the damaged one, and took it for granted that a spell of work
  writes something. When the new heartbeats shifted the seeds, one spell was a read and a flush. The damaged batch was then a torn tail, and
  the other copy an old image: two faults that no store can see through. It now works until the drive has been written to.
- The lane's test of silence waited 401 ms, which was its fixed share of promise 5's second. It now waits for 901 ms less what the primary
  says that its followers have used, for 0, 200 and 550 ms.
