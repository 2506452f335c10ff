# Why commits waited for the paged index

## The problem

After [the index began to page](store-index.md), commit p99 for a database load on tmpfs was 3.28 ms where it had been 1.28.
[The performance page](release-1-speed.md#after-the-paged-index) has the load and the command.

We timed every part of a shard's turn under that load, on a virtual machine of 8 cores. All the work on the index came to only 1 to 3%
of a thread's time. The trouble was when it was done, and in what pieces.

- **A step ran in the turn of the commit that caused it.** Writes put a checkpoint in debt, so the poll that brought a write also found a step
  due. The step ran before the write was sent to the followers or to the drive. A turn polls the store three times, so a commit could wait for three
  steps, on each of its three copies.
- **A burst was repaid at once.** A step did half of all that was owed, just when the guest was busiest.
- **Some pieces could not be divided.** Opening the root with a batch of 4,096 entries took up to 0.5 ms. Ending a pass, which marks its
  new nodes as in use and drops the old ones from the cache, took 0.1 to 0.3 ms.

## The choices

| Option | Outcome |
|---|---|
| Smaller steps, 200 µs apart, with an exception above 64 units owed (a1ca130 and dc1699a, removed in ec888da) | Most long turns went, but the steps still ran in commits' turns. On noisy machines p99 fell by 4 to 29%. It was never timed on a quiet one. |
| A thread for checkpoints | Not built. The allocator, the cache and the overlays would all need locks, on the path of every commit and read. |
| **Steps in turns of their own** | Chosen. It needs no change outside the store. |

The store knows that a turn is serving somebody if a change or a read arrived at that instant, or if one of their requests has just completed.
It then asks to be woken a microsecond later, which lets the thread send its answers and look at its sockets first. In a turn with nothing else to do,
it takes one step of four units, about 40 µs. A request that arrives meanwhile waits for that one step.

A flood leaves no such turns. So the debt may grow only to a limit, which is 512 units on a large drive, and anything beyond is paid in the
flood's own turns. A step that has waited half a millisecond for a turn takes one anyway, so that a flood of reads cannot stop a checkpoint either.

Three smaller changes bound the pieces. A batch has at most 1,024 entries. The end of a pass is spread over steps like the rest. And
a short step leaves at most eight reads and eight writes with the drive, where there could be 32 and 64 for a commit to queue behind.

## The numbers

On the 8-core machine, in one shard's log over ten seconds, steps longer than 250 µs fell from between 74 and 114 to between 0 and 12.

On a quiet 32-core machine, in three alternating runs, with medians and ranges in ms:

| Commit p99 | `e33b3c0` | With these changes alone |
|---|--:|--:|
| With the managers frozen | 1.38 (1.20–1.44) | 1.38 (1.37–1.53) |
| With the managers running | 1.42 (1.28–1.44) | 2.66 (2.42–2.67) |

So the index's share was mended, and the rest was the managers'. They made a new TLS connection to each other every 400 ms. We take it that a polling
thread that had yielded its core to one of them waited for the whole handshake. That was mended separately, in 733f52c.

## What we got wrong

- **We had called the managers the lesser cause**, because freezing them lowered p99 only from 3.3 to 2.7 ms. With the index mended, it
  halved it. A percentile shows only the larger of two causes.
- **The full-size benchmark used the wrong allocator.** It ran on glibc's, and the servers run on mimalloc. With mimalloc, the unchanged store's
  turns were already 187 µs at p99.9, not 368 to 459, though that was also on another machine.
- **The longest turn, of 15 to 47 ms, was no step at all.** It was the hash table of the node cache, growing. The cache now has a table for each mebibyte of its budget.
- **The busiest second went from 2.7 to 3.75 times the mean, and we blamed the price of a page.** Raising that, correcting the estimate of pages
  and crediting steps with their whole work brought it only to 2.98. The cause was older. A checkpoint's last phase frees blocks in memory, and by then
  the journal has been trimmed, so nothing put it in debt. It crawled for some 25 s, and the next checkpoint began late and had to rush. That phase now hurries,
  and the busiest second is 1.5 times the mean.

## What is left

- With both causes mended, and much else changed on the same day, p99 was [1.62 ms against 1.28](release-1-speed.md#after-the-paged-index). [A later search](remaining-commit-wait.md) points at the managers again.
- A flood of small writes on aged drives ran at 125,000 a second with these changes, against 142,000 before the index was paged.
- At 60,000 commits a second on the 8-core machine, which is nearly all that it can carry, 5 of 11 runs of 20 s had a longest wait of 60 to 106 ms. None of
  four runs of `e33b3c0` had one over 26 ms, and nor had the one run from just before these changes. We guessed that checkpoints were freeing space too slowly, and paced them by the room that was left, but the waits stayed,
  so we did not keep that. In the one such run that we traced, no store was short of room, late or blocked, and none went 15 ms without a write. We have not found the cause.
- A listing of up to 512 objects is made in one turn if its nodes are cached. We have not timed that.
