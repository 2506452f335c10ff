# Fewer packets, requests and copies

What else we tried on the I/O path, beside [polling](polling.md). Unless it says otherwise: a quiet 32-core virtual
machine, the cluster and workloads of [the comparison](../scripts/README.md), and runs of 2 s, with the variants taking
turns on one cluster. That cluster **aged as it went**, and compaction began part of the way through, which moved some
figures more than any variant did. So only neighbouring runs compare.

## Small batches wait for the one ahead: kept

On disk every batch costs two writes and a share of a barrier. The store let three batches be written at once, so under
load it made many tiny ones, and the disk's one queue was the bottleneck. We let a batch of under 64 blocks wait.
Three rounds; the second ran in reverse order.

| A small batch starts | 20,000 commits/s: p50 in ms | p99 in ms | 64 committers, 1,000 commits/s |
|---|--:|--:|--:|
| At once | 3.2, 5.8, 5.6 | 8.0, 13.8, 11.1 | 25.4, 14.8, 14.8 |
| When the last is written | 1.8, 2.9, 4.4 | 6.4, 9.2, 20.0 | 31.2, 15.3, 16.4 |
| **When the last is durable** | 1.6, 2.2, 2.2 | 5.3, 8.1, 30.5 | 30.2, 27.5, 15.9 |

The median is clear. The p99 is not: it was better in two rounds and much worse in the third, and we did not find out why.
The halving in the last column happened once, in the second round, and stayed for every variant. A lone commit never
waits. We thought that any other would wait for at most one more write than before. That was wrong: a checkpoint's barrier
could start just ahead of the gathered batch and cost it a third flush. Fixing that took the p99 on simulated 2 ms drives
from 5.4 to 4.06 ms.

It nearly cost us the crash tests. Those explore every order of a few tiny overlapping batches, which this rule would have
merged into one, and they would have gone on passing. So the threshold shrinks with the drive, and is zero under 16 MiB.

## Drives before answers: kept

A follower used to send "held", then start its drive, and send "durable" later. Now a shard sends only its orders to
followers first. It then starts the drives, takes what they have already finished, and answers last. On tmpfs both reports
share one packet, and the gateway need not retain the write.

| tmpfs, three rounds | Lone commits/s | 64 committers, 1,000 commits/s |
|---|--:|--:|
| Answers first | 3,700, 3,600, 3,900 | 51.1, 50.6, 47.8 |
| Drives first | 3,600, 3,800, 3,400 | 53.1, 55.5, 53.5 |

A real drive has seldom finished that soon, and on disk we saw no gain (900 against 1,000 lone commits, one run each).

## Large payloads are not copied into frames: kept

A payload of 16 KiB or more now follows its message, and is sent from where it lies. The receiver copies it once instead of
twice. In a profile of the stream workload, `memmove` was the largest item in the gateway before, and 2.7% of it
afterwards. We have no clean timing of this change alone.

Leaving such payloads out of the frame's checksum would save two more passes, since each block has its own. We did not: a
damaged packet would then end an epoch, where now it costs a connection. ([Later we did](cost-of-a-write.md), and took
mimalloc too.)

## The allocator: two settings kept, mimalloc dropped

Streaming took 237 page faults for each MiB, because glibc gave the buffers back to the kernel between writes. With a trim
threshold of 64 MiB it took 24, and CPU per MiB was unchanged within the noise (4.6 ms both ways, on an overloaded machine).
We ship 32 MiB. mimalloc showed no gain here either: 174,000 writes a second with glibc on fresh drives, then 146,000 with it.

## No gain

- **CUBIC instead of the machine's BBR.** We suspected pacing. Lone commits were 3,000, 3,500 and 3,400 against 3,600, 3,800
  and 3,400, and streaming was slower in all three rounds. The choice stays the operator's.
- **Eight lanes instead of four.** 62,200 against 55,100 commits a second for 64 committers, but reads fell from 200,000 to
  177,000 and flood's CPU per write rose by a quarter. One run each.
