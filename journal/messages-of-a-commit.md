# The messages of a commit, and of an empty flush

## The problem

[Checks](bugs/flush-succeeds-without-copies.md) tripled commit p99 at Harrowgate's load, from 1.42 to 4.45 ms. On fast drives a write is durable before its guest can
flush, and the flush then paid for a check: 12 messages for a commit. Each empty flush took six more, and there are three of those for each commit.

## The roofline

These are from trials at `51c2451f`, on tmpfs with TLS, on a busy virtual machine.

| | µs |
|---|--:|
| A TCP hop with TLS: polling; sleeping | 8.5; 59 |
| A Unix socket's hop, polling | 3.9 |
| 4 KiB: cold copy; hash; AES; tmpfs write | 0.6; 0.1; 0.55; 1.1 |
| A model that makes only a commit's hops, encryption, hashes and writes | 81 |
| Holdfast's lone commit; of which the check | 201; 63 |

So hops are nearly everything. A commit needs six messages. An empty flush needs two when a volume flushes every 5 ms, since no word lasts that long.

## What was built

1. **A report counts in either order.** The 2 ms bound never needed the report to come after the flush.
2. **Shards share word**, by [stints and hails](../crates/core/replica/README.md#flushes). The trial had let any answer from a shard vouch for all its drives, which
   would pass over a failed drive or an ended epoch. Relying on `Leave` to arrive first would make safety depend on delivery. A stint needs neither.
   It ends when a copy's `Following` is dropped, because a drive that is displaced never withdraws its copies.
3. **A lane's volumes share a group's word**, and an empty flush takes any of its groups that has some.
4. **A check that is answered at once does not advance its copy.**
5. **Only copies that are due are ticked.** The sweep had taken 205 µs in every 10 ms.
6. **The primary forwards before it stores.** The same messages leave in the same order, only sooner.

## Messages

`holdfast-lab simulate-fleet --peak --instant-drives`, with 300 servers and 40,000 volumes: **6.02 for a commit, and 3.46 for an empty flush.** They were 12 and 6.
The simulated fleet has a shard for each drive. Sharing depends on copysets: 30 drives with the same load and a copyset for every group gave 4.26.

## Time

`scripts/bench-commits --only harrowgate --seconds 3`, on 32 cores. Each figure is the median of three alternating runs, or of six for "all".
Commit `6e5e02d0` has a switch for each change, which was flipped in a running cluster. It also has a changed runtime, which `fd105f99` lacks.

| | p50, µs | p99, µs | Busy cores |
|---|--:|--:|--:|
| The polling floor | 295 | 1,735 (1,127–5,279) | 5.0 |
| Before, `fd105f99` | 1,871 | 6,047 (5,727–7,935) | 13.2 |
| Only 1, and a group's own word reused for 2 ms | 719 | 4,383 (2,559–5,215) | 10.0 |
| All but 2 and 3 | 527 | 1,959 (1,903–3,871) | 8.7 |
| All but 3 | 559 | 1,727 (1,615–3,743) | 8.7 |
| All but 5 | 485 | 2,287 (1,879–5,599) | 7.9 |
| All but 6 | 495 | 2,111 (1,527–2,703) | 7.7 |
| All | 515 | 2,631 (1,383–4,767) | 7.9 |

**These runs were too short and too noisy to rank by p99**, the floor's included. By the medians it is 1.5 times the floor's, against a target of 1.3.
Changes 5 and 6 showed no gain beyond the noise. The trials had given 25% of p99 for the first, and 4 to 10 µs for the second.

| 80,000 empty flushes a second, without polling | Servers' cores |
|---|--:|
| Before | 9.54 |
| Only a group's own word reused | 6.21 |
| And 2 | 5.42 |
| And 4 | 5.36 |
| And 3 | 4.72 |

That is **0.49 of what it was, against a target of 0.35**. We had expected more of change 4. What is left is probably wake-ups: with three servers every
shard hails all eight of its peers, which can be 96,000 messages a second however few the flushes. That is calculated, and not counted.

A profile of servers and gateway without polling is flat: 48% in the kernel, 3.1% in `memmove`, 1.7% in the allocator's busiest function, and no function of ours over 0.7%.

## Slow writes

A flush that comes over 2 ms after its write was sent still needs a check. That makes 8 messages where it made 12, beside hails, whose rate has a bound.
A report could be dated later, by the time that it spent in the servers. That would make word fresher on the strength of another machine's clock, so it was not built.

## Tried in the model, with no gain

| | |
|---|---|
| One io_uring for a thread's sockets, with multishot receive and provided buffers | 88 µs against 81, and no less CPU. |
| The gateway sends to all three copies | 78 µs against 81, for 80% more CPU in the gateway. It was worse under load. |

Word that lasts 100 ms would end nearly all checks. It was refused, because it weakens promise 5.

## A second look

A model that wrote none of this read the rule for fresh word, and found no way to a false success.

- `a_turn_is_dated_after_all_that_it_receives_was_sent` now checks that a worker reads the clock after the sockets. Both front ends read it after taking a flush.
- A fenced volume can borrow a neighbour's word, but that comes on the connection that carries its `Closed`, and in order. So word that was asked for after the
  fence comes too late to be borrowed, and the bound is still 2 ms. This is by reading.
- A stream passes word from its last epoch on to its neighbours in the next. That is harmless: the new epoch's copies all answered later.

## With the runtime's changes and the scheduler

These are three alternating runs of `scripts/bench-commits --only harrowgate --rounds 1 --no-floor`, on a 32-core virtual machine (AMD EPYC), without link-time optimisation.
Its host was busy during the first three runs. The last column is the time that its cores spent waiting for the host's.

| Commit | p50, ms | p99, ms | Busy cores, of 16 | Waited, s |
|---|--:|--:|--:|--:|
| `e9ecc344` | 6.14 | 26.5 | 12.9 | 84 |
| `75848c48` | 1.51 | **46.8** | 8.8 | 100 |
| `e9ecc344` | 2.11 | 9.54 | 13.0 | 31 |
| `75848c48` | 0.44 | 1.38 | 7.2 | 0.6 |
| `e9ecc344` | 1.30 | 4.58 | 12.1 | 0.3 |
| `75848c48` | 0.45 | 1.53 | 7.4 | 0.5 |

On a quiet host both waits fell to a third. On the busiest, the new build had the worse p99, and we have not found out why.
