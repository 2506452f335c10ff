# Sharing packets

## The problem

On many machines the network ran out of packets long before it ran out of bytes, and a commit took twice as many as the bare program's
(`examples/bare_commits.rs`). A turn's messages already shared a write. But a turn seldom has two for one peer, however full the network is.

## How it was measured

Six servers and six gateways ran on one machine, with TLS, simulated drives and 96 volumes. Every packet passed through a small program on a TUN device, which
delayed it by 1.2 ms, could limit packets a second, and counted pure acknowledgements too. The gateways offered 600 commits a second.
The commit "Try ways to save packets, each behind a switch" has that program and the counters. The machine was crowded, so trust the counts before the waits.

| For a commit, before | Messages | Writes to sockets | Pure acknowledgements | Packets |
|---|--:|--:|--:|--:|
| Alone | 15.6 | 14.4 | 7.0 | 21.5 |
| With 3.7 empty flushes | 29.9 | 27.0 | 11.6 | 38.5 |

Of the 15.6 messages, six are the commit's own. Reports of "held" add 2.3, the flush's check 2, and its hails 3.4. The rest tell quiet groups what is settled, or are probes.

## What was built

1. **Acknowledgements wait for eight round trips, and not for 1 ms.** They are sent early so that [a lost packet](lost-packets.md) is noticed soon. But a primary answers a write only after a round trip
   of its own, so on any path longer than 1 ms its early acknowledgement was always wasted. Probes and TCP's timer wait longer by as much.
2. **A drive that is quicker than the network reports a write once.** The limit was 50 µs, whatever the network.
3. **Behind a queue, a connection spaces its packets,** by half of the time that round trips lose there. A message that finds its link quiet leaves at once.

| One run each | Packets for a commit | With empty flushes | Limited to 10,000 packets a second: carried; p50 |
|---|--:|--:|--:|
| Before | 21.5 | 38.5 | 386 a second; 2,015 ms |
| 2 and 3 | 19.0 | 33.7 | All; 110 ms |
| All three | 15.7 | 30.6 | All; 100 ms |
| All three, with gaps of two thirds of the queue and not one third | 16.0 | 31.7 | All; 68 ms |

We took a half. Both ends' gaps count as time in a queue, so a larger part could keep itself going after the queue has gone.

**The price** is paid on a long path that also loses packets. A loss there costs about seventeen round trips, where it cost two or three. With 0.3% lost, commit p99 was 41 to 48 ms, against 25 without loss.

## On 24 machines, and whether the gaps feed themselves

At 2,000 commits a second for each server, with a round trip of about 2.7 ms, a machine sent 16,000 to 18,000 packets a second. Release 3 had sent 27,000, and the bare program sends 13,000. That build had other changes too.
Every commit was carried, but p50 was 47 to 53 ms and p99 165 to 250, against the bare program's 5.5 and 20. Three shards left p50 at 53 ms, and without empty flushes it was 41.
The most carried was 148,000 a second with one shard and 188,000 with three, against 235,000.

So we asked whether the gaps themselves set that wait. The six servers ran again, on a quiet machine, with 3,000 commits a second and their empty flushes. Connections were made at a round trip of 1 ms, so any more looked like a queue.
Each cell is commit p50 in ms, from one or two runs of 3 s.

| | A round trip of 2.7 ms | Of 8 ms, which fewer packets do not shorten | 2.7 ms, and 30,000 packets a second |
|---|--:|--:|--:|
| None of the three rules | 17.5 | 39 | 2,310, and 47% carried |
| Rules 1 and 2, and no gaps | 15.6, 16.6 | 36, 37 | 1,155, 1,417, and 60% carried |
| Gaps of a quarter | 15.5, 15.9 | 40, 40 | 53, 55 |
| **Of a half** | 15.4, 15.5 | **50, 51** | **35, 36** |
| Of a half of what exceeds 10 ms | 15.4 | 37 | 88, and 83% carried |

**They do not run away, but they add 40% to a delay that our packets did not cause,** such as that of a busy host. By that ratio they would explain about 15 ms of the 50. A quarter adds 10%, and is half as slow again when packets are the limit.
We kept the half. Which is better on real machines has not been measured, and a rule that tests whether its gaps shorten the round trip could have both.

## Tried or weighed, and not kept

| | |
|---|---|
| Telling the kernel again, after each early acknowledgement, to delay the next | No change: 15.7 and 31.1 packets. |
| Nagle's algorithm | Not built. It waits for an acknowledgement, and so for a whole round trip and the receiver's delay, on a calm network too. |
| Taking the queue from TCP's smoothed round trip alone | Not built. That includes the peer's delayed acknowledgements, so a calm network would look full. It serves only as an upper bound. |
| Delaying acknowledgements by the present round trip, and not by the least | Not built. The two ends would disagree, and the probes that followed cost more than the acknowledgements. |

## What we got wrong

The first trial showed almost no gain from rule 1. Its connections had been made before the delay was switched on, and TCP remembers its least round trip for five minutes.

## What is left

Beyond a round trip of 2 ms, checks and hails are two thirds of all messages. Linux also acknowledges every second small packet at once, which no option changes.
