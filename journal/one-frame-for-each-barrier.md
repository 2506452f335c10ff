# One frame for each barrier

## The problem

A commit with [a seal](sealing-the-last-write.md) should take at most three flushes: the one that is running, its frame's, and its seal's. Under load the slowest 1% took nearer four.

A seal announces where the next will end, so that one garbled seal can be told from a torn frame. For frames that do not exist yet, it can only say "exactly one more".
A second frame under the same barrier therefore waited for a further seal. And where eight barriers in a row had taken 1 ms, each write got a frame of its own at once. That rule dated from before seals, when it saved a write's latency.

## The options

| | |
|---|---|
| Many places for seals, so that nothing is announced | As fast in a trial by a separate model run, but a new format, and no fewer requests |
| **Gather small batches while any barrier runs** | No new format. The rule for slow barriers goes. |
| Gather only while a frame is not yet durable | Not measured. The second write during a seal's barrier would still wait for four. |

With FUA a batch gathers as before, since the only barriers are checkpoints'. Batches of 64 blocks or more never wait.

## The gain, by itself

Three stores in virtual time, with no network and one seed: `cargo run --release --example commit_waits -- 2ms barrier seals`. Peak is 1,667 writes of 4 KiB a second.

| | p50, µs | p99, µs | Requests for a write | Blocks for a block |
|---|--:|--:|--:|--:|
| 2 ms, peak | 5,025 to 4,995 | 6,725 to 5,980 | 2.29 to 0.90 | 2.29 to 1.58 |
| 2 ms, ten times peak | 5,018, unchanged | 5,980, unchanged | 2.04 to 0.09 | 2.03 to 1.06 |
| 500 µs, peak | 1,245 to 1,211 | 1,848 to 1,493 | 2.38 to 2.31 | 2.49 to 2.44 |
| `datacenter-nvme`, peak | 82, unchanged | 121, unchanged | 3.00, unchanged | 3.00, unchanged |

Streams of 1 MiB writes were unchanged on all three. We had expected it to help [late failovers](late-failovers.md) too, but the simulator's drives are too small to gather.

### On real processes

`scripts/bench-commits --no-floor --seconds 10`, on aged drives and a machine of 32 cores that ran nothing else. Release 3 and this change alternated three times. These are medians, with the range.

| µs | p50 before | After | p99 before | After |
|---|--:|--:|--:|--:|
| `harrowgate` | 607 (595–687) | 515 (479–679) | 2,047 (1,959–2,143) | 1,775 (1,735–2,367) |
| `flush-500us` | 2,239 (2,143–2,255) | 2,127 (2,111–2,159) | 4,767 (4,511–5,087) | 5,055 (5,023–5,055) |
| `flush-2ms` | 8,959 (8,959–9,087) | 8,703 (8,575–8,767) | 14,719 (14,591–14,975) | 14,399 (14,015–14,911) |

**The databases gain almost nothing.** Only the 3% of p50 at 2 ms is clear of the ranges. At 500 µs the median p99 is 6% worse, within the old range. Harrowgate's drives flush at once, so its difference is probably noise, and its worst run came after the change.
We had expected about 10% off p99 at 2 ms, from the trial. We did not trace why that is missing. These drives are busy enough that most barriers had several frames already announced, which may be the reason.

The test `however_slow_barriers_are_each_has_one_frame…` counts frames, seals and requests.
