# A lone commit's barrier, on the caller's own core

## The problem

A lone commit on disk made 78% of the bare floor's rate. The floor has one write and a blocking `fdatasync`. We have two
writes, and a barrier that io_uring hands to a kernel worker. Nobody knew which cost more.

## The measurement

A throwaway program on an 8-core virtual machine, whose disk has a write cache and no FUA. Three threads commit to three files
in lockstep, as three copies do. Means in µs, with the ways interleaved. The two halves are separate runs.

| How the barrier is made | Polling: two writes | One write of both blocks | Sleeping: two writes |
|---|--:|--:|--:|
| Not at all | 133 | 103 | 194 |
| io_uring's fsync, as before | 362 | 313 | 468 |
| Linked to the writes | 418 | 319 | 579 |
| `RWF_DSYNC` on each write | 384 | 276 | 475 |
| Blocking calls throughout | 459 | 325 | 454 |
| Writes by io_uring, and a blocking `fdatasync` | 347 | 306 | 381 |
| Linux AIO's `FDSYNC` | 313 | 284 | 368 |
| | | | |
| io_uring's fsync | 299 | 274 | 386 |
| The same, asking for its workers on our core | 301 | 263 | 396 |
| Linux AIO's `FDSYNC` | 277 | 238 | 307 |
| A thread of our own | 312 | 274 | 400 |
| **A thread of our own, moved to our core** | **260** | 227 | 373 |

We expected linking to win, since it saves a trip to user space. It runs the writes one after the other, and lost. The
thread hop is not the cost either. The cost is waking an idle core, twice, and it goes when the thread runs where the caller is
already polling.

## What we chose

Each drive has a flusher thread, which follows its shard from core to core. It takes a barrier only if at most four requests
came since the last. A busier shard might keep it waiting for the core, so those barriers stay with io_uring. A hung drive
still blocks no event loop.

**Linux AIO was as good, and better for a caller that sleeps.** But a killed process with an AIO context kept its descriptors
open for 30 ms, against 0.5 without. Peers learn of a death from its closing sockets, so that would have added half again to
the stall after a crash.

Whole runs of the cluster varied too much to show the gain: from 600 to 2,300 commits a second on one machine. So a trial build
switched the flusher on and off every 50 ms. In four runs of 4 s it made **4%, 10%, 10% and 21% more** lone commits while on.

We feared for a crowded machine, so we ran it on those eight cores in four alternating pairs. 64 committers made 19,500 to 24,100
commits a second with it and 17,300 to 21,100 without. At 4,000 commits a second p99 was 1.5 to 3.3 ms, against 2.4 to 5.3.

## Left on the table

One write instead of two is worth 25 to 50 µs more, about 6% of a commit on this disk. That needs the payload in the journal,
which [costs two more blocks and more checkpoints](commit-trade-offs.md#payloads-are-written-once). Registered files and
buffers were not tried. This disk cannot be polled, and has no FUA to try.
