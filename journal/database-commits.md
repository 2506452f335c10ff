# Where a database's commit waits

## The problem

Database-shaped traffic should do as well as uniform blocks. Its p99 was 9.5 ms against 1.6 on disk, and 165 against 11 with 2 ms
flushes. All figures below are from a quiet 8-core virtual machine, and are single runs unless a range is given.

## A trace

We had `holdfast bench` print every request, at 3,000 commits a second. Times are p50 / p99 in ms.

| | Disk | tmpfs | 2 ms flushes |
|---|--:|--:|--:|
| A 4 KiB write and its flush, in the skewed load | 0.9 / 2.4 | | 4.0 / 5.0 |
| A log append and its flush, with no checkpoint running | 1.2 / 3.3 | 0.33 / 0.8 | 4.1 / 6.2 |
| The same, during another volume's checkpoint | 1.8 / 5.8 | 0.52 / 1.3 | 4.4 / 10.5 |
| A write under 4 KiB and its flush | 1.5 / 4.4 | 0.40 / 1.0 | 4.2 / 7.1 |
| A transaction, from when it was due | 1.5 / 5.3 | 0.38 / 1.1 | 5.2 / 11.1 |

- **Rewriting the last block costs nothing.** We had suspected a wait for the overlapping write, but a write follows a write at once.
- **Most of the gap is the guest's own queue.** A log has one append outstanding, so a transaction that arrives during one waits for
  that and then for its own. A drive that flushes back to back makes each take two flushes. **So the least p99 is four flushes,
  where uniform blocks need two**, and no scheduling of ours changes that.
- **A small write reads its block first**, for about 0.25 ms on disk. Merging at the primary would save that hop, but then the
  block's checksum would no longer come from the gateway. Not built.
- **Checkpoints ran for 2 to 7% of the time**, and slowed the other volumes nearly as much as their own. Letting a log overtake
  its own checkpoint would therefore gain little. Pacing them would mean guessing which writes nobody waits for. Not built.

## What we changed

| Change | Database's p99, ms, at 5,000 a second |
|---|---|
| Where flushes take over 1 ms, a batch is written during the barrier ahead of it, not after | 2 ms flushes: 9.2–9.8 to 8.6–9.2 |
| A shard sends what has become durable before it submits its next batch | Disk: 6.2–6.7 to 5.8; with 2 ms flushes, nothing clear |
| Only writes of 128 KiB earn compaction, not 64 KiB | See below |
| The allocator asks for no huge pages | tmpfs: 1.4 and 15.4 to 0.8 and 0.8 |

The first costs more journal blocks, on drives that have requests to spare. It did nothing for 4 KiB commits.

**A delayed log set off compaction.** Its next append is larger, passed for a large write, and earned copies that delayed it
again: 60 MiB/s of them on aged drives. In a trial with the bar at 256 KiB they stopped, and the database's p99 was 1.9 to 2.4 times the
skewed load's, not 2.6 to 2.7. We ship 128 KiB, untried, so that ordinary sequential writers still earn their runs.

**The allocator made hiccups.** It gives idle memory back, and we take it that each later fault then cleared 2 MiB on an I/O
thread. p99.9 on tmpfs, in ms:

| | Skewed, four runs | Database, two runs |
|---|--:|--:|
| As it came | 0.9–2.1 | 6.3, 38.9 |
| `MIMALLOC_PURGE_DELAY=-1`: never give memory back | 0.9–1.6 | 1.5, 1.4 |
| **No huge pages** | 0.8–1.2 | 2.0, 1.3 |

We chose the one that still returns memory, and have not measured what it costs a flood. On a system that gives huge pages unasked
(`transparent_hugepage=always`), set `MIMALLOC_ALLOW_THP=0`.

## The simulated drive was part of the figure

It copies and logs every block on the shard's own thread, and its files start sparse. With 2 ms flushes on 32 cores, skewed p99
was 9.6 ms on fresh drives and 4.7 ms once they had been overwritten. So `scripts/bench-latency` now ages its drives first.

## Not tried

A write with FUA need not wait for the flush ahead of it, which would halve every figure for slow drives in the simulator. We have
no drive with native FUA on which to see whether that is true of hardware, and without it each such write is a flush of its own.
