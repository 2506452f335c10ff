# One volume's reads, and streams

## The problem

At `94fee0f5`, one volume over vhost-user made 0.35 of the [model's](runtime-of-a-commit.md) 4 KiB reads and 0.57 of its 1 MiB reads. The targets are 0.6 and 0.9.
In the same two runs, 128 small writes at a time made only 23,000 and 54,000 a second over NBD, against 83,000 and 101,000 over vhost-user.

## The roofline

The model's gateway takes 2.2 µs for a small read and 376 µs for a large one. Ours took 6.4 and 657.

| A reading gateway's samples, on a busy machine | 4 KiB | 1 MiB |
|---|--:|--:|
| Copies in the process | 16% | 32% |
| AES | 7% | 17% |
| Checksums | 5% | 8% |
| The kernel's copy | 2% | 8% |
| The busiest function of our own besides | 1.1% | 0.7% |

A large read was copied five times after the kernel had delivered it: twice in rustls, into its frame, into one buffer for the answer, and to the guest. The model copies it once.

## What was tried

Commit `5e342429` has switches, and a script that flips them in a running cluster. These are medians of three runs of 0.4 s, on a quiet machine of 32 cores, with TLS and aged drives in memory.
Runs of one setting differed by up to 40%, so only the second row's reads and the fourth row's are likely to be more than noise.

| Thousands a second, 128 at a time | Reads: NBD | vhost-user | Writes: NBD | vhost-user |
|---|--:|--:|--:|--:|
| Before | 161 | 137 | 104 | 104 |
| **No pauses to gather a flood** (kept) | 167 | 153 | 104 | 112 |
| And no windows in the scheduler | 157 | 143 | 102 | 112 |
| And 16 requests in a turn, not 128 | 100 | 105 | 99 | 99 |
| And a polling worker for every loop | 152 | 136 | 93 | 106 |

| 1 MiB writes a second, over NBD | |
|---|--:|
| Before | 797 |
| A short first read of each large frame, so that none of it is copied twice | 767 |
| A worker for every shard; one that always polls | 807; 780 |
| No windows | 810 |
| CUBIC for BBR | 807 |

The script then failed, so loads of many volumes were not timed. The other switches were tried on four cores of an overloaded machine, without polling, on fresh drives.
These are medians of three runs, which differed by up to 30%.

| The gateway's CPU for a 1 MiB read, µs | NBD | vhost-user |
|---|--:|--:|
| The answer is joined in one buffer | 1,010 | 901 |
| **It is left in parts** (kept) | 1,048 | 716 |
| And reads go in pieces of 256 KiB; of 64 KiB | 1,031 | 833; 748 |
| And the socket's buffer has 2 MiB | 894 | |

Two whole builds, before and after all that was kept, gave 753 and 716 µs over NBD, and 618 and 586 over vhost-user. So the gain may be as little as 5%.
The larger socket buffer was not kept, because one call would then copy for ten times as long while other volumes' commits wait.

## What was kept

- **No pauses.** A lane had [napped between turns](polling.md#floods-are-gathered) while it served only floods. That went, with its three running means and its state in the workers.
  One volume's flood takes the gateway one core either way. Floods on many lanes cost it more CPU without the pauses: a fifth more, when that was [last measured](runtime-of-a-commit.md).
  That may be part of why such a flood [takes more CPU than release 1's](../docs/performance.md#against-ceph). But `94fee0f5`, which had the pauses, took more still in another run: 127 µs for each write, at 91,000 a second.
- **An answer is a list of the blocks as they arrived.** That is one copy less, and a hole needs no memory. A clone's blocks are still copied where they would pin a larger message.
- **The index looks for the end of a read's entries beside their start,** and **an NBD buffer has room for the next header.** Neither was timed alone. All such searches had 7% of a reading server's samples, and that copy 1.2% of a streaming gateway's.

## What we got wrong

We blamed the pauses for NBD's slow writes. A pause grows as the rate falls, and a socket holds only some 45 writes, so 45,000 a second could sustain itself. But with the pauses on, the trial never
fell below 90,000. The trial rested after ageing and the first runs did not, so compaction may have been the cause. We do not know.

## What is left

**Both targets are still missed, and the [last run](../docs/performance.md#one-volume), on a busy host, showed no gain beyond its noise.**

- **A turn is costly however little it carries,** by the fourth row. That is probably one send and one receive for each of six shards. The model has three links.
- **One volume on several lanes was not built.** Overlapping requests are ordered, and flushes judged, by one lane's memory with no lock. Sharing that would put cross-thread
  waits into every commit, for volumes that already get 2,000 times the mean load.
- **TLS in place** is beyond rustls 0.23 without a record layer of our own.
- **A stream** is at three quarters of the model, and the model, with TLS, is at 1.4 times Ceph's rate without. Twice Ceph's would need several threads on both sides.
- **Placement after a long flood is unchanged.** A drive gives up its kept segments only after its own size in small writes with no large one. At Harrowgate's rate that is 26 days.

## Attacked by a separate model run

4,840 reads over NBD, from one sector to 32 MiB, matched a model. They went through five generations of grown clones and their snapshots, with TLS to the servers.
The change for vhost-user was only read.
