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

## What we built first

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
always others. The tighter setting bought little against small writes, so we kept the looser.

## A wrong guess

We thought that 75 ms would tell a flood from a database's checkpoint. With 2 ms flushes, database-shaped load had a p99 of
12 ms in one run and 165 ms in the next. Our reading, from the code and not from a trace: a checkpoint lasts long enough
there to look heavy, the window then delays the log, group commit makes the next append larger, and the volume never looks
light again.

So every volume now has an **assured rate** of 78 MiB/s, with 100 ms of it saved up, and no window binds below that. The
price is that drives slower than that get no
protection except from an operator's limit.

## The window did not bind

On eight cores, 128 small writes in flight still took a neighbour's p99 from 0.6 to 5.9 ms, and kept 82% of their rate. A log of
the window showed it at its largest, 8 MiB, nearly all the time. Three things were wrong.

- **It grew although it was not full.** The queue was in the gateway's thread, before a write is timed, so delays looked fine.
- **The probe measured the flood.** With 64 KiB of small writes in flight, a write took 0.7 ms, where a whole commit alone took 0.3.
- **Small writes were too cheap.** The assured 78 MiB/s was 20,000 of them a second.

Now the window grows only when it has held something back. It shrinks when the mean write takes longer than **two of the
quickest** in the last second or two, which is what drives that flush back to back give anyone. The least time is proof against
background work, and the mean was not. Each request is charged three blocks more, and the floor is 16 KiB.

`scripts/bench-latency --rate 3000` on a quiet 8-core virtual machine, single runs; after the first row, of 2 s on 1 GiB drives.
Each cell is the neighbours' p99 without and with the flood in ms, and the flood's MiB/s.

| Floor, charge | tmpfs, 4 KiB flood | tmpfs, 1 MiB | Disk, 4 KiB | Disk, 1 MiB |
|---|--:|--:|--:|--:|
| The first design | 0.6, 5.9; 283 | 0.6, 2.3; 372 | 2.1, 8.0; 195 | 2.1, 2.4; 216 |
| 64 KiB, none | 0.8, 2.4; 158 | 0.8, 1.1; 375 | 1.7, 6.1; 103 | 1.7, 3.4; 177 |
| 32 KiB, one block | 0.8, 1.8; 134 | 0.8, 0.9; 313 | 1.9, 3.3; 89 | 1.9, 2.7; 165 |
| **16 KiB, three** | 0.8, 1.4; 107 | 0.8, 0.9; 260 | 2.8, 3.9; 60 | 2.8, 2.6; 156 |

**The flood pays**: beside others it keeps a fifth to a third of its rate. So it matters more whom the rule catches.

- A volume that flushes after every few writes is **committing**. It is heavy only with 1 MiB in flight. Otherwise the busiest
  database would be throttled at the very peak that we are judged by.
- A volume that writes deeply and never waits makes no crowd, even if it is not heavy. Otherwise, of sixteen equal floods, the
  slower would restrain the faster.

## Bursts, reads, and a volume's own log

Three kinds of bulk work still got in the way of commits. The figures in this section are of `holdfast bench --shape database` on aged drives
with TLS, in single runs of 5 or 6 s unless a range is given. [Release 1's figures](release-1-speed.md) has longer runs of what we shipped.

### A checkpoint is over before it can be judged

A write is acknowledged as soon as the copies hold it, which is far sooner than the drives can save it. So a guest that keeps 32 pages
outstanding has hundreds in the drives' queues within 10 ms.

We did not want to hold its writes back, since the next might be a commit's. **We hold back the answers instead.** Once 16 blocks are unflushed
and not yet durable, further writes are answered only when they are durable, and the guest's own queue depth then bounds what is in flight.
A write that a flush is already waiting for does not count. On slow drives the bound is what the assured rate writes while one write is saved.

| Commit p99 at 5,000 a second, ms; a quiet 32-core machine | tmpfs | Disk, three runs |
|---|--:|--:|
| No bound | 3.2 | 7.9–8.0 |
| A bound that grows while writes stay quick | 3.1–3.3 | 7.2–8.2 |
| **A bound that does not grow** | 2.6 | 6.5–8.8 |
| That, and the burst's writes also held to 16 blocks in flight | 2.5 | 7.3–7.7 |

**We expected far more.** On this disk the median commit already takes 2 ms at that rate, because six aged drives share its requests, and the
checkpoints add little to that. The growing bound failed because it grew during the calm between checkpoints. Holding the burst's writes
back as well bought nothing that we could see, so it is not shipped.

A write that waits in this way still asks for a report that it is held. Without that, the stream's own window took the drives' time for
a queue in the network, and shrank.

### A long checkpoint held up its own log

A real checkpoint lasts long enough to be restrained as a flood. Its volume's requests then stayed unread, and the log's appends with them.
Nothing in a write says that a flush will follow, but a log gives itself away: each append continues the last, with a flush between. Such a
write now passes those that are held back, by at most 128 blocks beyond the window, so that a flood gains little by posing as a log.

With an endless checkpoint of 32 pages on the busiest database's own volume, p99 over all volumes fell from 50 to 19 ms (8 cores, disk,
2,000 commits a second; 3 to 5 ms without it). A tenth of that load's commits are small writes to scattered pages. They are no appends, so they
still wait their turn, and we take them to be what is left.

### Floods of reads, and floods that flush often

Answers to reads now say whether the shard is crowded, and a volume's reads have a window of their own. Someone waits for a read, as for a
commit, so both get gentler terms than other floods. A volume that is committing is heavy with 96 blocks in flight, and keeps a window of 32.

We first gave reads the same terms, and a flood of 128 small reads then often went unnoticed: most of its queue stands in the guest's socket,
where we do not count it. So reads are heavy with 32 blocks in flight, and keep 16. With a least window of 4, neighbours did better still, with a
p99 of 3.4 ms against 2.6 alone. But a database that reads pages on many threads could then have lost most of its throughput.

### The flood's third

We want a flood to keep a third of its rate, and commits' p99 at most to double. On a disk that the commits already keep busy, floods of writes
cannot have both. With 2,000 commits a second, on 8 cores, where p99 was 3.2 to 3.9 ms with no flood:

| Least window, blocks | p99 beside 4 KiB writes, ms | Their MiB/s, of 237 | p99 beside 1 MiB writes | Their MiB/s, of 778 |
|---|--:|--:|--:|--:|
| **4** | 7.2 | 19 | 5.9 | 57 |
| 16 | 7.7 | 35 | 4.5 | 61 |
| 48 | 10.4 | 72 | 6.6 | 120 |

That machine was noisy. We kept 4, for the commits' sake.

## Not covered

- Reads of snapshots, and a clone's reads of its parents, are not restrained. Readers do not make a shard crowded.
- A commit that is not an append waits behind its own volume's flood.
- Only a primary's shard reports a crowd, so a tenant that shares nothing but a follower's drive is not seen.
- Floods on different hypervisors do not probe at the same moment, so each may take the others' queues for the drives' own
  delay. We have measured only one flood at a time.
