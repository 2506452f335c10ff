# Polling while busy

## The problem

A lone commit passes between threads eight times, and on a virtual machine waking a sleeping core costs far more than the
work that it is woken for. [The first profile](commit-path-profile.md) had 41% of the samples in wake-ups. With 48
committers, 44% of a gateway lane's time went on waking other threads.

## What we tried

A quiet 32-core virtual machine (AMD EPYC), the cluster and workloads of [the comparison](../scripts/README.md), single
runs of 2 s. Before sleeping, a thread polled for up to a limit, if five of its last eight waits had been shorter than
that. CPU is the whole machine's, in µs per write. The open loop is `holdfast bench`.

| tmpfs; the floor was 4,190 commits/s | Lone commits/s | Their CPU | 4,000/s: p50, p99 | CPU | 20,000/s: p50, p99 | CPU |
|---|--:|--:|--:|--:|--:|--:|
| Never | 2,400 | 571 | 635, 1,591 µs | 453 | 715, 1,839 µs | 295 |
| 200 µs | 2,400 | 925 | 471, 1,447 µs | 926 | 399, 1,015 µs | 492 |
| 1 ms | 3,700 | 1,864 | 271, 1,671 µs | 2,150 | 365, 1,039 µs | 525 |

On disk, 1 ms took lone commits from 900 to 1,700 a second, beside a floor of 1,945. In an earlier run, 50 µs gave 2,200
against 2,100 on tmpfs.

**We expected a short limit to do.** It does not. A volume is striped over all six drives, so a given shard takes part in
only every second commit, and its waits are two commits long. Below that it pays for polling and then sleeps anyway.

Polling did nothing for workloads that keep the threads busy: flood gave 144,000 a second without and 134,000 with it,
which is within the noise.

## What we chose

**1 ms, and `--poll` to change it.** The commit wait is the number that matters, and CPU comes second.

**The price is real.** From about a thousand events a second, a thread uses a whole core. At 4,000 commits a second that was
nearly five times the CPU, for half the median and no better p99. Where cores or power matter more, use `--poll 0s`.

Two conditions keep it from doing harm (`crates/process/runtime/src/workers/polling.rs`).

- **The thread's mean wait must be under the limit.** We gave up counting short waits before it shipped: the answers to one
  round of heartbeats arrive close together, and could have started an idle thread polling.
- **The machine must have cores to spare**, going by the count of runnable threads in `/proc/loadavg`, read at most every
  10 ms. On two cores it never polls. We first allowed polling only below half of the cores; 64 committers then made 46,800
  commits a second, against 55,100 in a run with no such bound (and a smaller read buffer). It is now all but an eighth of the cores and two. The count
  is the host's, so a small container on a large busy host does not poll. That errs on the safe side.

Each round of polling also yields, because the kernel likes to put a thread that we have just woken on our own core.

With these rules three runs gave 3,600, 3,800 and 3,400 lone commits a second, against 1,900 without polling (one run) and
a floor of 3,465.

## Not tried

io_uring for sockets saves system calls, which are not where the time is.

## Polling for less

At 4,000 commits a second, nine cores were busy. A server of twelve drives would have spun on twelve. The method is that of
[the cost of a write](cost-of-a-write.md): tmpfs, single runs of 2 s. This table is from one machine, with eight lanes.

| Who polls | Lone commits/s | 4,000/s: p50, p99 µs | CPU µs per write | 20,000/s: p50, p99 | CPU |
|---|--:|--:|--:|--:|--:|
| Everyone, for 1 ms | 5,473 | 301, 687 | 2,217 | 307, 839 | 722 |
| Lanes only for what is due, or for 100 µs | 4,854 | 333, 795 | 1,679 | 353, 1,039 | 553 |
| And shards for 500 µs | 4,604 | 345, 743 | 1,196 | 297, 815 | 535 |
| And shards for 250 µs, or 500 if an ack is due | 2,768 | 527, 1,559 | 862 | 333, 903 | 546 |
| And shards for 100 µs, or 500 if an ack is due | 2,530 | 509, 1,343 | 745 | 373, 803 | 495 |
| Nobody | 2,610 | 579, 1,231 | 466 | 675, 1,399 | 306 |

**We hoped that shards could poll only while an answer is due.** They cannot: a follower never knows that a write is coming,
and with followers asleep the p99 at a light load is no better than with no polling at all. 500 µs looks good here, but it is
at the edge of a cliff that moves with the drive, and commits on disk take longer than that. Shards keep 1 ms.

**Lanes do know.** A lane keeps a mean wait for each of three cases (`crates/core/gateway/src/lane/outlook.rs`): an answer is owed, a
write has been answered and its flush should follow, or nothing is under way. For the last two it polls for half the limit.
At 4,000 commits a second the gateway's CPU per write fell from 817 to 191 µs (with a quarter of the limit, and eight lanes).
**The price is one wake-up at light loads**: p50 rose from 295 to 343 µs, and p99 from 659 to 915. At 20,000 a second, with the
shipped settings, lanes poll throughout and the p99 was 0.76–0.85 ms, as before.

**So the way to spin less on servers is to have fewer threads.** With both of a server's drives on one shard:

| | Lone commits/s | 4,000/s: p50, p99 µs | Servers' CPU µs per write | 20,000/s: p50, p99 | CPU |
|---|--:|--:|--:|--:|--:|
| A shard for each drive | 4,522 | 343, 915 | 1,352 | 381, 1,119 | 301 |
| One for two | 4,980 | 323, 891 | 731 | 383, 1,031 | 150 |

The default is now a shard for each drive up to four, and then one for every three drives, so twelve drives spin on four
cores. We have not measured a server of twelve. A small server keeps a shard for each, because a flood needs them: it spins
as much as it did. Moving shards between threads as the load changes would cure that too, and we [built it later](sharing-threads.md).

### Floods are gathered

A lane that serves a flood woke, or spun, for nearly every request, and sent nearly every write in a packet of its own. While
all its guests keep long queues of small requests and none has flushed for 250 ms, it now sleeps out each turn to a third of the
time that their requests take anyway, at most 1 ms. The first commit after such a spell can wait that long once.

| Eight lanes; a turn lasts | flood, writes/s | Gateway's CPU µs per write | Machine's | deep |
|---|--:|--:|--:|--:|
| No longer than its work; no polling | 165,800 | 31.8 | 94 | 97,400 |
| A quarter of a request's time, at most 0.5 ms | 163,700 | 21.5 | 74 | 95,400 |
| Half, at most 1 ms | 158,000 | 15.1 | 70 | 88,800 |

A first version napped for 50 µs only when it found nothing to do. That ended the spinning (49 to 31 µs) but made no batches.

The count of runnable threads was [later replaced](runtime-of-a-commit.md) by each thread's own wait for a core.
