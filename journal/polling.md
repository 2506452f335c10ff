# Polling while busy

## The problem

A lone commit passes between threads eight times, and on a virtual machine waking a sleeping core costs far more than the
work that it is woken for. [The first profile](commit-path-profile.md) had 41% of the samples in wake-ups. With 48
committers, 44% of a gateway lane's time went on waking other threads.

## What we tried

A quiet 32-core virtual machine (AMD EPYC), the cluster and workloads of [the comparison](../docs/benchmarks.md), single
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

Two conditions keep it from doing harm (`crates/runtime/src/polling.rs`).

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

Polling only while an answer is due would cost less at light loads. By argument it saves only half of the wake-ups, since
a follower never knows that a write is coming. io_uring for sockets saves system calls, which are not where the time is.
