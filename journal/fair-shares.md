# A flood makes way, when someone is there to make way for

## The problem

A volume could have 8 MiB in flight to each group. All of it stands in the same sockets, threads and drives as other
tenants' commits. At 5,000 commits a second on tmpfs, a neighbour writing 1 MiB blocks took p99 from 2.6 ms to 19.7 ms.

## Options

- **Priority queues at each stage.** Not built. The longest queues are in the kernel's sockets and in the drive, where we
  cannot reorder, and a group's copies must apply operations in one order anyway.
- **A small fixed window for everyone.** Not built. 64 KiB in flight to drives that flush in 2 ms is 16 MiB/s, even for a
  tenant that has the cluster to itself.
- **Keep the queue at the source**, in the flooding guest's own socket. Chosen.

## What we built

1. The gateway calls a volume **heavy** when, for 75 ms, it has kept 512 KiB in flight, or 64 KiB at over 78 MiB/s.
2. Each write says whether its volume is heavy. A shard that has had a light write in the last 250 ms tells other volumes
   that it is **crowded**. So it works across lanes and hypervisors, and a lone flood, or floods alone, run free.
3. A heavy volume that hears of a crowd gets a window. For 50 ms in each second it is 64 KiB, to learn what a write takes
   with no queue of its own. Otherwise it grows while writes take at most a quarter longer than that, and shrinks if not.

`scripts/bench-latency --media tmpfs --seconds 2`, one run each on a quiet 32-core virtual machine, before threads polled
and before the assured rate. p99 is the other tenants'; rates are the flood's, in MiB/s, beside them and alone.

| Floor, added delay | p99, no flood | 4 KiB flood: p99 | its rate | 1 MiB flood: p99 | its rate |
|---|--:|--:|--:|--:|--:|
| No window | 2.6 ms | 6.0 ms | 304, 305 | 19.7 ms | 603, 614 |
| **64 KiB, 25%** | 2.5 ms | 4.0 ms | 205, 355 | 3.1 ms | 228, 603 |
| 32 KiB, 10% | 2.1 ms | 3.8 ms | 190, 334 | 1.8 ms | 181, 700 |

A lone flood lost nothing that we can see. Beside others it loses a third to two thirds, and on a busy fleet there are
always others. The tighter setting bought little against small writes, so we kept the looser. On a real disk neither the
floods nor background work stay within twice the usual p99 yet: see [latency.md](../docs/latency.md).

## A wrong guess

We thought that 75 ms would tell a flood from a database's checkpoint. With 2 ms flushes, database-shaped load had a p99 of
12 ms in one run and 165 ms in the next. Our reading, from the code and not from a trace: a checkpoint lasts long enough
there to look heavy, the window then delays the log, group commit makes the next append larger, and the volume never looks
light again.

So every volume now has an **assured rate** of 78 MiB/s, with 100 ms of it saved up, and no window binds below that. A test
shows the rule; the benchmark has not been repeated on a quiet machine. The price is that drives slower than that get no
protection except from an operator's limit.

## Not covered

- Floods of reads are not restrained, and readers do not make a shard crowded.
- Only a primary's shard reports a crowd, so a tenant that shares nothing but a follower's drive is not seen.
- Floods on different hypervisors do not probe at the same moment, so each may take the others' queues for the drives' own
  delay. We have measured only one flood at a time.
