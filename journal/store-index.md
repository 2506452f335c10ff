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

At first two targets were missed, and commits waited longer than before. Turns took 368 to 459 µs at p99.9, against 250, and
[another entry](checkpoint-steps.md) tells how that was mended. Twelve drives took 6.0 to 6.7 s to start, against 5.
[The performance page](release-1-speed.md#a-full-size-drive) has the present figures.

## Starting twelve drives

A profile of a start that took 5.8 s showed 45% in the kernel, clearing fresh pages for the 458 MB of each bitmap. On a virtual machine that is
about 10 µs a page. Another 18% went through the bitmap three times, to apply the flips, to count the free blocks and to find the holes. The last of
those loops was meant for vector registers, but the check for overflow on its counters kept it out of them. One pass now does all three while a
page is in the processor's cache, with AVX2 where there is any.

A real server also had only four threads for its twelve recoveries, and a drive that was already serving stalled behind its neighbours. We
considered three ways out.

| Option | Why, or why not |
|---|---|
| Recover before the shards start | Every drive would wait for the slowest, and a hung one would need a deadline that a slow one could miss. |
| Load the bitmap after serving has begun | The fastest, but replay and the allocator would have to work with a bitmap that is partly unknown. |
| **A thread for each recovery, which only computes** | The shard still makes the requests, so it can still stop two drives with one identity before either writes. The simulator does the same work in place. |

## Losing both copies of a node

That takes the whole drive offline, and we have kept it so. A full drive has 24 million nodes among 3.7 billion blocks. If `k` blocks go bad
independently between two scrubs, the chance that two of them are one node's copies is about `k² / 550,000,000,000`. That is two in a million
for a thousand bad blocks, and 2% for a hundred thousand. Age adds nothing by itself, since each scrub reads both copies and replaces a bad one. So a drive that
loses a node has in all likelihood lost far more data than anyone would keep it for, and the cost is one rebuild, as for any dead drive.

The damage could be bounded by marking the node's range of keys as lost. But that range can span any number of objects and layers, nothing on the
drive says which of them existed, and copies repair each other object by object. It would need a new kind of entry, a new kind of repair, and a
walk of the whole index to find the blocks that the lost node named. Two risks remain. A drive that holds a group's last copy takes all of that copy with it.
And the two copies are far apart in address but are written at the same moment, so a flash drive may well put them side by side.

## What the simulator found once it paged

The index of a simulated drive always fitted in its cache, so the cluster had never met a store that had to read it twice. With tiny caches:

- **A trim could wait for ever.** The primary had the store read the nodes beneath it, and then asked the cache, which had dropped them again. The
  read now brings the answer itself.
- **A listing read the same nodes again for each object.** It now keeps the last few dozen.
- **More harmed drives went offline**: in 76 to 87 of 1,500 mixed seeds, against a cap of 60, because a cold cache comes upon nodes that have lost both copies.
  Those faults spoil up to a quarter of a drive's blocks, or all of its writes. We left the cap alone, and seeds that draw them keep their caches. So paging
  together with random damage is tested in the store's own tests and in the simulator's scripted disasters, but not in its storms.

`scripts/bench-capacity` found one more. A full drive said that room was on its way for as long as compaction went on, which could be hours, so guests
waited where they should have been refused.

A twentieth of the mutants that `scripts/mutants store` now makes (`MUTANTS_SHARD=3/20`, 67 of them) met its first stage of tests, and six survived. Three
made the store read or write more than it needed, and two concerned what it says of itself. Those five now have tests. The
sixth is explained. The other nineteen twentieths have not been run, and at that rate they hide about a hundred survivors.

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
