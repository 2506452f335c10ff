# An index that pages

## The problem

[The first layout](store-layout.md) kept a directory in memory, with a row for each object, and a map block for each half of an
object. At full size it failed in three ways.

- **The directory filled long before the drive.** Scattered writes and snapshots were refused with ENOSPC when the drive was 6% full.
- **A sparse layer cost a whole map block for each block of data.**
- **A checkpoint cost far more than what had changed.** A lone write came to 5.5 blocks in 3.9 requests, and each checkpoint ended in
  about 230,000 requests within two seconds.

A 15 TB drive that is 80% full holds 2.9 billion blocks. It may use 2,176 MB of memory, and a lone write may cost 3.5 blocks in 2.5
requests. The data and its journal block take two of each. That leaves 1.5 blocks and half a request for everything else, although no
two writes of one checkpoint are likely to share a leaf.

## The choices, on paper

**Every node is written twice.** A lost map used to cost only the blocks that its directory row listed. Without a directory, a lost leaf
would hide an unknown set of blocks, which no other copy could be asked for. With two copies, one bad block costs nothing, and the
census of lost maps could go. The price is that every design's writes are doubled, and that losing both copies takes the drive offline.

| Design | Why, or why not |
|---|---|
| A copy-on-write B+ tree | The simplest. Each write rewrites a leaf and most of a parent, twice. Built, to see how bad that is. |
| An LSM tree with two levels on the drive | Its writes are few and long. But it needs long free runs or an area of its own, which would be a second thing to run out of. A cold read takes three requests only if a key for each of 20 million pages is in memory, and every start has to load those. |
| **A Bε-tree of single blocks** | It fits any hole, and only its third level and above need be in memory. Built. |

**Keys are ordered by layer and then by block.** The other order makes a read through many snapshots a single search, but a trim of one
mebibyte then takes 256 entries. We kept runs of markers, and gave each child a summary of the blocks at its first place instead.

**A deletion marks a row**, and the keys have a prefix in place of the group and volume. So the tree needs no ranges of tombstones, and
the table of volumes has each one's usage without a scan. Usage for each layer would have to page too. It belongs where
`checkpoint/pass/output.rs` counts what a pass has made and replaced.

**The bitmap's changes are listed.** With the index mended, the bitmap would have been the largest cost: a checkpoint's scattered
frees touch most of its 112,000 pages.

## The numbers

`scripts/bench-full-size` runs the real store on a modelled drive with a true tree of 2.9 billion entries, at 1,670 lone writes a second.
The plain tree is the same code with no buffers and all of a node given to children. It is in the commit "Measure a plain copy-on-write
B+ tree at full size, beside the buffered one", and was removed by "Remove the plain B+ tree from the full-size benchmark". The first
column was measured earlier, with another program.

| For each write, uniformly at random | Directory and maps | Plain B+ tree | **Bε-tree** | Bε-tree, skewed |
|---|--:|--:|--:|--:|
| Checkpoints measured | | 3 | 10 | 10 |
| Blocks written | 5.5 | 6.07 | **2.80** | 2.63 |
| Write requests | 3.9 | 3.06 | **2.25** | 2.20 |
| Reads, all in the background | 1 | 1.90 | **0.22** | 0.16 |
| Busiest second of background requests, against the mean | | 2.66 | **2.72** | 2.65 |
| Memory, MB | | 1,712 | **1,424** | |

Each write also takes one barrier. A cold read takes at most three requests, and one when it is repeated. The buffers shrank by about a
tenth of an entry for each write during the runs, so they were hiding no work.

Two targets are missed. These are single runs on a virtual machine of 8 cores that ran nothing else.

- **Turns of the thread** took 368 µs and 459 µs at p99.9 in two runs, against 250, and the longest took 34 and 47 ms. With passes of
  512 objects and not 256 it was 484 µs, so that change and the others meant to shorten turns may have gained nothing. We have not
  found what the longest turn does.
- **Twelve drives on six cores** serve after 6.0 s, against 5. That includes the modelled drives' own copying. It was 7.2 s before the
  bitmap was classified a page at a time. A server gives its drives only four threads by default, so it would take half as long again.

## Commits wait longer than they did

**This is a regression, and it is not mended.** On a quiet machine, `holdfast bench --shape database --rate 5000` against a local cluster
with aged drives of 2 GiB on tmpfs had a commit p99 of 1.24 ms at e33b3c0, before the paged index, and 3.4 ms at b12eaca. The p99 of reads
rose from 0.66 to 1.9 ms. Much else changed between those commits. We found one cause, which may not be the whole.

We logged every step of a checkpoint, and every long turn of a shard's thread, under the same load. The six shards together had about
40 turns of more than 1 ms each second. Those that we read in the log mostly came about in two ways.

- **The first step of a pass is not bounded by its units.** It merges the whole batch into the root and divides it among the children.
  A database's log fills a batch with 4,096 entries, and that step then takes 0.8 to 1.1 ms, although it may have been allowed only 8
  units. Opening a node is charged nothing for the number of its entries. The full-size benchmark does not show this, because its lone
  writes end each batch at 256 objects, with about one entry each.
- **A burst of writes is repaid at once.** A step does half of what the checkpoint owes, and one turn of the thread polls the store three
  times. So one turn took steps of 64, 32 and 16 units and lasted 2.8 ms, just when the guest was busiest.

Two other suspects matter less. Compaction's sweep took up to three times as much processor time as folding, but
in steps of about 60 µs, and the p99 was 3.7 ms with no sweep against 3.4 to 3.6 ms with one. Freezing the managers made no difference that we
could see on the noisy machines described below, and on the quiet one it lowered the p99 only from 3.3 to 2.7 ms.

We tried this change, in a1ca130 and dc1699a, and took it out again in ec888da until it has been timed on a quiet machine:

- `MAX_BATCH_ENTRIES` in `checkpoint/fold.rs` falls from 4,096 to 1,024.
- In `CheckpointPace::turn`, a checkpoint that is in no hurry and owes fewer than 64 units takes steps of at most 8 units, at least 200 µs
  apart. One that owes more goes on as before.

In each run below, one cluster switched between the settings every two seconds. Each figure is the median of eight such periods.

| Run | Turns over 1 ms in two seconds, before | With the change | Commit p99 before, ms | With the change |
|---|--:|--:|--:|--:|
| 1 | 58 | 16 | 7.0 | 6.0 |
| 2 | 46 | 7 | 4.5 | 3.6 |
| 3 | 46 | 8 | 5.6 | 4.0 |
| 4 | 96 | 74 | 8.2 | 7.9 |

These virtual machines of 8 cores were too noisy to settle the matter. The old build's own p99 on them wandered between 1 and 8 ms, and
other work shared the machine for the first third of run 2. The change removes most of the long turns, but we could not show that it wins
back most of the loss, and we did not measure it under a flood. It should be measured again on a quiet machine.

The tests of the store, the replica and the simulator pass with it, though we did not run the hundred thousand cuts. The exception for a
checkpoint that owes 64 units is needed.
Without it, checkpoints fall behind, and the budget tests for small and for large writes both fail (0.562 requests for each
block against a limit of 0.56, and 0.44 against 0.15). With the exception at 128 units the second still fails, so 64 was chosen by trial.

## What we got wrong

- **The first benchmark flattered the design.** Its buffers began 90% full, most never overflowed, and a write seemed to cost 2.51
  blocks. They now begin in their steady state, and the benchmark says how they changed.
- **More pages meant more failed drives.** With flip pages, a table of volumes and a page of checksums, a small drive had five pages that
  could rot in both copies, besides its nodes. The simulator's drives failed in 6% of its mixed seeds, against a cap of 4%. The
  superblock now holds the checksums, and a drive with one bitmap page lists no flips.
- **Segments of its own for the index did not pay.** Nodes die younger than data, so we kept data out of their segments. On a drive of
  128 MiB, the nodes' requests fell from 0.098 to 0.019 for each small write, and all requests rose from 0.56 to 0.59. The data missed
  the holes more than the nodes gained by them. Nodes now take the same holes as small writes do. We did not keep that code.
- **A store was seldom at rest.** It drained its buffers only after half a second without any change, but a scrub saves its place more
  often than that, so overwritten blocks never came back. The simulator found it. Only changes to objects count now.
- **Spread over half of its cycle, a checkpoint's busiest second was 2.95 times the mean.** It now starts when three eighths of the ring
  are used, and takes three quarters of its cycle.

## What it costs

- On a small drive under a flood of small writes, the second copies show: 0.56 requests for each write where the maps took 0.52, though
  in 1.23 blocks and not 1.31. The budget test for that has almost no margin left.
- About 2% of a busy drive is overwritten data that the buffers have not freed yet, and about 4.5% is kept for the index.
- A listing reads the index, and a trim may have to. The number of objects on a drive is now an estimate.
- Compaction's sweep still visits every node, which takes hundreds of checkpoints on a full 15 TB drive.
