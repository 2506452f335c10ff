# Why a busy commit costs twice the floor's

## The problem

With [the messages](messages-of-a-commit.md) down to six, commit p99 at Harrowgate's load was still over twice the polling floor's, against a target of 1.3.

## How it was measured

Trial builds had switches and counters in shared memory, and `scripts/trial` flipped them in a running cluster. They are `2b45181a` (series A), `c8897c7a` and `2bb69e96` (series B).
A and B ran on a quiet 32-core virtual machine (AMD EPYC), with TLS, aged drives on tmpfs and no link-time optimisation. Waits are medians of two or three runs of 1.2 s.
Busy time was compared by flipping a switch every 50 ms under one load. **A switch that did nothing moved it by up to 2%.**

Series C ran on four cores of an overloaded machine, with twelve drives and 384 copies on each shard. There, that noise was 4%.

## Where the time goes

| Series A | p50, µs | p99, µs | Busy cores |
|---|--:|--:|--:|
| The floor | 254 | 703 | 4.3 |
| Holdfast | 479 | 1,511 | 7.7 |
| The floor, with guests that poll | 130 | 323 | 4.0 |
| Holdfast, likewise | 298 | 997 | 7.1 |

**There is no pause to find.** Turns of over 250 µs take 1% of a worker's time, and those of over 1 ms take 0.03%. Workers wait for a core 0.1% of the time.
But a server's mean turn takes 42 µs, a shard is 45% busy and a lane 57%. The tail is the queue that such turns make, at each of a commit's six visits to a worker.

Over half of a server's time is outside the kernel, and no function of ours has 1.5% of it. Most of those at the top are the first to touch some group's or stream's state.
We take those for cache misses. The machine has no counters to prove it.

## What each change gained by itself

| Change | Gain | Series |
|---|---|---|
| A worker shares loops only while it is under half busy, not three quarters | p99 from 1,711 to 1,175 µs, with four workers forced | B |
| A lane's empty flushes all prefer the same shards | Hails from 13,000 to 8,000 a second, and 2 to 5% of the servers' busy time | A, B |
| A flush reads summaries of quiet streams | 3% of the gateway's busy time. That walk fell from 6.8% of its samples to 3.0%. | B; C |
| A turn passes over idle drives | 5% with twelve drives on a shard. **Nothing with three.** | C; B |
| A copy's state is prefetched | 4% with twelve. **Nothing with three.** | C; B |
| A tick does not touch resting copies | That function fell from 0.86% of the samples to 0.25% | C |
| The store keeps its capacity, and does not work it out | 0.7% of the samples | C |
| Empty tails keep their memory; streams are in a hash map; a head is listed once for a checkpoint | Not timed alone | |
| Early acknowledgements go at the end of a turn | 2%, which is within the noise | A |

The second to the fifth together took the servers from 5.6 to 4.7 busy cores, and p99 from 1,423 to 1,295 µs. That is more than their sum, and we do not know why.
With 80,000 empty flushes a second and no polling, they took the servers from 4.5 cores to 2.0, where [it was once 9.5](messages-of-a-commit.md).
The few commits beside those flushes were slower, at 943 µs against 783. **A large fleet will gain far less**, since a lane's volumes have few shards in common there.

**Saving CPU first made p99 worse.** At `1cd3ff3a` a shard had become just idle enough for servers to fall back to two workers now and then, and p99 was 1.6 to 1.8 ms.
Held to two, they had 3.3 ms, against 1.2 with four. So two cores for each server and a short tail cannot both be had, and we chose the tail.

## Tried, and not kept

| | Result |
|---|---|
| jemalloc, whose caches hand back the block that was freed last | Servers' busy time 1.00 of mimalloc's |
| Huge pages for the heap, of which 90% were seen to be in use | 5.3 to 5.6 busy cores against 5.1. Yet a bare walk over 128 MiB took 56 ns a step with them, and 287 without. |
| Queues that start again at their front when empty | 0.99 |
| CUBIC for BBR | 0.99 |
| No early acknowledgements or probes at all, as a bound | 0.97 |
| Pinned workers | p99 1,367 µs against 1,511. `--dedicated-cores` offers it. |
| Sixty `PAUSE`s between looks, for the core's other thread | 0.99; p99 1,191 against 1,295, within the noise |
| A yield every 210 µs | 0.99; p99 1,319 |
| All answers leave before the drives' work | 0.96; p99 1,303 |
| Checkpoint steps of one unit, not four | 0.99; p99 1,447 |
| No look at a volume's fence while it has objects | 1.01 (C) |

We had expected most of the first three. Profile-guided optimisation was not tried.

## A busy host

One earlier run had a p99 of 46.8 ms against 26.5 before polling was changed, and we suspected polling. So we ran 16 busy loops beside the cluster's 16 workers and the guests, on 32 cores.
These are single runs.

| | p50, ms | p99, ms | Workers waiting for a core, at a time |
|---|--:|--:|--:|
| As shipped | 3.3 | 9.8 | 2.6 |
| Never polling | 4.5 | 12.0 | 3.0 |
| Always polling, and never yielding | 6.6 | 18.2 | 1.9 |
| Giving way sooner, and after shorter trials | 3.5 | 10.8 | 3.2 |
| The floor | 3.3 | 11.8 | 1.7 |

**The rule for polling is not the cause here.** The wait is for the kernel's scheduler, and the floor has it too. With 32 busy loops the workers got under five cores for seven cores' work,
and p99 ran from 71 ms to over a second, with polling or without. The remedy is cores of their own.

In that earlier run it was the hypervisor that withheld the cores, for 100 s against 84, and each figure was one run. We could not arrange that, so it is not reproduced.

## Where that leaves the targets

At `1cd3ff3a`, which lacks the change to workers. Medians of three, with the worst.

| | Target | Measured |
|---|--:|--:|
| Harrowgate's load ÷ the polling floor: p99 | 1.3 | **3.4** (3.5). The floor had 0.52 ms, so four workers' 1.18 would be 2.3. |
| The same: busy CPU | 1.5 | **1.57** (1.64) |
| Cores for each server, spinning included | 2 | **4** |
| Databases on tmpfs, with guests that poll, ÷ the floor: p50; p99 | 1.2; 1.0 | **1.8** (2.2); **1.6** (2.1) |
| A lone commit ÷ the model: NBD; vhost-user (B) | 1.25; 1.4 | **2.2**; **2.7**, which are 134 and 104 µs |
| Servers' CPU for an empty flush ÷ that at first (B, against an earlier series) | 0.35 | 0.21 |
