# Three ways to reach a drive

## The problem

A lone commit is two 4 KiB writes (data and journal) and then a barrier, and its wait is the number
that matters most. The plan was io_uring everywhere. But io_uring hands every fsync to a kernel
worker thread, and waking a thread is slow in a virtual machine, so we measured before choosing.

## The measurement

`cargo run --release -p holdfast-drive --example commit_cost -- DIRECTORY COMMITS`, twice, on a
32-core virtual machine with Linux 6.18. The machine was lightly busy (load average 3 to 5). Both
runs are shown. Times are µs per commit; CPU is the whole process's, kernel workers included.

| ext4 on a virtual disk, 3,000 commits | p50 | p99 | CPU |
|---|--:|--:|--:|
| io_uring, then a barrier | 140, 152 | 308, 253 | 53, 58 |
| thread pool, then a barrier | 264, 214 | 475, 454 | 203, 166 |
| `pwrite` twice and `fdatasync`, blocking | 120, 121 | 310, 190 | 40, 36 |
| io_uring, FUA on both writes and no barrier | 123, 109 | 211, 166 | 22, 19 |

| tmpfs, 20,000 commits | p50 | p99 | CPU |
|---|--:|--:|--:|
| io_uring, then a barrier | 108, 99 | 188, 174 | 59, 49 |
| thread pool, then a barrier | 105, 98 | 265, 204 | 115, 102 |
| blocking | 2.6, 2.3 | 3.9, 3.6 | 2.7, 2.5 |

## What we chose

**io_uring on anything that can make us wait.** Blocking calls were 20 to 30 µs quicker for a lone
commit, but one hung drive would freeze every other drive and connection on its thread, and the stall
budget is worth more than that. Moving the blocking calls to a pool costs two wake-ups per step and
was the slowest of all, so the pool is only the fallback where io_uring is refused.

**Blocking calls on tmpfs.** There a write is a copy, yet through io_uring a commit took 40 times as
long, no better than our own pool: evidently the writes go to a worker as well as the fsync. The
engine is chosen by the file system's type. Remember this when reading a benchmark on tmpfs: it shows
what Holdfast costs above the drive, and leaves out about 50 µs of CPU per barrier cycle that the
io_uring path cost on a disk.

## Left on the table

FUA through io_uring beat a barrier by 17 to 43 µs and used about a third of the CPU, since it is one
step and our thread is woken once. This disk's flush is nearly free, though. On a drive without
native FUA each such write is a flush of its own, and on a slow-flushing drive that would cost far
more than it saves. It is worth trying for a lone commit on an idle drive that reports `queue/fua`.

A lone commit's barrier has since moved [to a thread on the caller's core](barriers-on-the-callers-core.md).

## Checked once, outside the suite

With nbdkit's log filter under nbdfuse, three FUA writes and four barriers arrived as seven flushes
through the FUSE file, and again through a loop device on it. The same program ran on XFS, on ramfs
(which refuses O_DIRECT), and under `strace -e inject=io_uring_setup:error=EPERM`.
