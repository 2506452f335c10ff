# The main job, and how it is measured

## The job

Holdfast commits tenants' database writes. A database writes its log, flushes, and only then tells
its user "done", so every transaction waits for that flush. Nothing else that a virtual disk does is
felt so directly.

**The number is the p99 commit wait, per volume, at peak load**: from when a transaction's first
write is due until its flush returns. The longest stall in a failure stands beside it, and durable
writes per core come next. A run that returns wrong data has no score.

| Target | |
|---|---|
| Commit wait, on drives that flush in microseconds | p99 1 ms, p99.9 2 ms |
| Commit wait, on other drives | p99 of two flushes and 0.5 ms |
| Longest stall | 250 ms when a process dies; 1 s when a drive, server or rack goes silent |
| Efficiency | 20,000 durable guest writes a second per core, gateway and three copies included |

These are goals, not results. [scripts/README.md](../scripts/README.md) has the method.

## Why not just fio

We run fio too, because others can check it. But it cannot give this number.

**A closed loop hides stalls.** It sends the next write when the last returns, so a freeze costs it
one slow sample, while a real database's users keep arriving. We froze a server for one second of a
three-second run at 500 commits a second and depth 1. Timed from when each commit was sent, the p99
was **127 µs**, with a maximum of 1.0 s. Timed from when it was due, the p99 is **over 900 ms**. The
first is the planted bug `bench-timed-from-send`, and the test `everything_due_during_a_freeze`
catches it.

**A write and its flush are one wait.** fio reports them apart, and percentiles do not add. A store
could also move its cost from one to the other and improve whichever is quoted.

**One percentile for all hides the unlucky.** A server holds a part of the volumes, and a one-second
stall is 0.03% of an hour. So the worst volume and the longest stall are reported too. A stall is
one request's wait, not a gap between completions: a volume is spread over many groups, and the
healthy ones would keep completing.

**Speed without checking rewards losing data.** Every sector names its run, volume, place and
version. The run's part is random and not from the seed, or else the last run's identical data would
cover for a lost write.

## Choices

- **No two requests overlap in flight.** Then exactly one answer is right, and checking is a
  comparison. Queueing behind a busy page would have put the generator's own queue in the tail, so a
  neighbouring page stands in. Races between requests are `holdfast verify`'s job.
- **Backlog is not stored.** Each volume keeps only its next due time, which falls behind under
  overload. Memory stays fixed, and what never starts is still counted.
- **Sleep by default, spin on request.** Spinning is more punctual, but its CPU swamps the figure
  for the whole machine. See the first two rows below.
- **Clean flushes are timed apart.** Guests send far more of them than commits, and they would drag
  every percentile down.

## What the generator costs

Sixteen `nbdkit --threads=1 memory 64M allocator=malloc` servers, `holdfast bench --duration 3s`, on
a 32-core virtual machine that was also compiling (load 8–17). Single runs.

| Options | Commits/s | Commit p50 / p99 | Lateness p50 / p99 | Generator CPU per write |
|---|--:|--:|--:|--:|
| `--rate 2000` | 2,011 | 69 / 397 µs | 26 / 112 µs | 60 µs |
| `--rate 2000 --spin` | 2,011 | 90 / 251 µs | 0 / 16 µs | 498 µs |
| `--rate 300000 --shape uniform` (8 threads) | 299,848 | 156 / 479 µs | 21 / 97 µs | 22 µs |
| the peak of `--max-p99 2ms` (8 threads) | 639,723 | 153 / 815 µs | 14 / 85 µs | 12 µs |
| `--rate 300000 --shape uniform --threads 1` | 240,670 | 514 / 1,884 ms | 1.6 / 2.7 ms | 4.2 µs |

Most of the cost at low rates must be sleeping and waking, since a thread that never sleeps needs
4.2 µs. At 20,000 commits a second the generator took 46 µs a write, which is as much as our whole
budget for a write. So efficiency is judged with `--pid`, not by the machine's figure.

## What we got wrong

**Lateness alone does not reveal an overloaded generator.** We thought that it would. The last row
shows otherwise: the p99 was 1.9 s, lateness was 2.7 ms, and the report blamed a server that had
just carried the same load at 479 µs. A thread that cannot keep up leaves answers unread, so its
volumes look full, and waiting for a full volume is charged to the server. The report now gives the
busiest thread's share of time at work, and warns from 85%. That run shows 99%; with eight threads,
57%.

**The worst volume's p99 is mostly noise in a short run.** In the first row it was 787 µs against
397 µs overall, from a volume with 170 commits. So the search bounds all commits together unless
given `--per-volume`, which needs runs long enough for the quietest volume.
