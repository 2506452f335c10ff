# The store's layout

The journal ring and the pages still stand. The directory and the maps were [replaced by a tree](store-index.md), which settled the
first two of the questions left open below.

## The problem

A commit must cost one barrier and as little else as possible, on a drive that is 80% full and has been overwritten for years.
Uniform 4 KiB writes may cost at most 3.5 device bytes each. A 15 TB drive must start in 5 s within 128 MB of RAM per TB, which
rules out a per-block index in memory. [The format](../docs/design/on-disk-format.md) says what we built; this says why.

## Should a batch's record sit beside its data?

We expected so: the bare floor is one write and one flush, and a separate journal ring makes it two writes. So before designing
we timed writes to random places in a pre-written ext4 file with O_DIRECT, each set followed by `fdatasync`. It was a throwaway
program on Linux AIO, 1,200 rounds with the shapes interleaved, on an idle 32-core virtual machine.

| Requests × blocks | p50 µs | p99 µs | | Requests × blocks | p50 µs | p99 µs |
|---|--:|--:|---|---|--:|--:|
| 1 × 1 | 136 | 310 | | 1 × 17 | 161 | 306 |
| 1 × 2 | 132 | 294 | | 2 × 8 | 162 | 331 |
| 2 × 1 | 138 | 338 | | 17 × 1 | 313 | 521 |
| 1 × 5 | 136 | 281 | | 2 × 32 | 241 | 432 |
| 5 × 1 | 176 | 326 | | 32 × 2 | 512 | 715 |

The guess was wrong. A second request in parallel costs about 6 µs, and it is scattering the data that hurts, at about 10 µs a
request. Records among the data would have made recovery either follow a chain, one dependent read at a time and with no way
past a bad link, or read all the data since the checkpoint. **We kept the separate ring**, and put the effort into keeping data
contiguous ([compaction](store-compaction.md)).

## The other choices, made on paper

**Data goes once to free blocks, not through the journal.** Journaling small payloads would keep every commit to one write even
on a fragmented drive. But each block would be written twice, the second time at random, and a 1 GiB ring would hold far fewer
changes, so checkpoints would come more often. This has not been built both ways.

**Each journal block repeats its predecessor.** A lone record fills 1% of its block, so the room is free, and one bad block then
loses nothing. A mirrored ring would have added a request to every commit.

**A map covers half an object.** Address, checksum and version take 32 bytes, so 128 slots fill one block. A map for the whole
object would double the largest cost of a random write on a big drive, where no two writes share a map.

**A directory row says which blocks are present.** That took it from 66 bytes to 90. In return a read through a hundred snapshots
needs one map, like any other (`a_hundred_sparse_layers_cost_a_read_no_more_requests`), and a damaged map of a sparse layer
hides nothing beneath it. A 4-byte summary would have fitted in spare bits, but with ten blocks in each layer about a quarter of
the layers would have matched falsely.

**Pages have fixed homes with two sides**, instead of being allocated. That reserves about 1% of a small drive for the directory
and up to 3% for notes. But a checkpoint then needs no space for them, and the bitmap need not describe its own blocks.

**A checkpoint can make changes durable that were never journaled.** So a full ring delays commits and cannot deadlock. The price
was a bug: those changes had only the superblock as their witness ([the torture tests](torturing-the-store.md)).

**Room is set aside when a change is accepted**: two blocks for each new map, and a row for each new object. So folding cannot
fail for lack of space. It is why `writable` is a third of the free space.

## The numbers

**All of these timings are from a machine with a load average of 50 to 150 on 32 cores, and a shared disk.** Counts of bytes and
memory can be trusted. Times are upper bounds, and the tails say nothing about the store.

`holdfast drive bench DIR --depth 64,1 --rate 20000 --duration 6s`, which is 5.25 GiB on ext4, 80% full and overwritten twice:

| Load | Writes/s | p50 µs | p99 µs | CPU µs per write | Device bytes per guest byte |
|---|--:|--:|--:|--:|--:|
| The bare drive: one write, one barrier | 492 | 218 | 8,327 | 99 | |
| Depth 64 | 37,777 | 1,241 | 8,027 | 10.6 | 2.36 |
| Depth 1 | 668 | 463 | 5,619 | 112 | 5.88 |
| 20,000 a second | 19,979 | 2,485 | 14,071 | 19.5 | 3.04 |

A few minutes earlier fio got 110,000 random 4 KiB writes a second from that disk, so depth 64 reached a third of it. Its 2.36
is the data, 0.03 of journal, 0.28 of maps and 1.04 of compaction; other runs gave up to 2.69. A lone write costs 2, and the
rest of its figure is compaction catching up after the load before. On the simulated drive, where compaction keeps up fully,
depth 64 costs 2.82, and `scripts/test` holds it to 3.5.

An ignored test, since replaced by `scripts/bench-full-size`, made a 15.36 TB drive with 14 million objects, cut off with 750,000 writes in its journal,
just short of a checkpoint. Its bitmap, directory and journal are real, and its old data and maps are not. `holdfast drive
inspect` opened it with **1.82 GiB** of memory, against a budget of 2.07 GiB. A running store adds a 64 MiB map cache and up to one
and a half more overlays, which on paper comes to the budget or just over. **The start took 6.2 s at best, against a budget of 5**,
and usually 7 to 9 s, of which 5 were CPU. It began at 9.3 to 9.8 s, with nearly 8 of CPU. What helped was searching the directory
in order after replay instead of at random during it, reusing read buffers, and reading ahead. Another allocator (mimalloc) made no
difference that showed through the noise, and took 10% more memory. On a quiet 8-core virtual machine the
whole command took 6.1 s, three times out of three, and its profile is flat.

## Bugs found after the torture tests

- **A flaky drive filled up for good.** The cluster simulator found it. Each lost map left up to 128 blocks allocated, the other
  copies repaired the object into new ones, and it went on until guests got ENOSPC. Now a census finds such blocks. Writing that
  showed a worse danger: during a spell of read errors, a sweep would turn every map it met into a lasting loss. Now the drive
  goes offline instead.
- **Large drives checkpointed all the time.** We made the store hurry when `writable` was below a thirty-second of its capacity,
  forgetting that free directory rows bound `writable` too, and that a large drive has fewer rows than that. A new test of
  recovery on 64 GiB saw 5,000 checkpoints where it expected one. Nearly every other test uses a few MiB.

## Still open

- The directory does not page. A large drive has rows for little more than its dense objects, so many snapshots or scattered
  writes make it report itself full early.
- What a random write costs on a 15 TB drive has not been measured. On paper it is 3.2 to 3.4 blocks at depth 64, with no
  allowance left for compaction, and about 6 for lone writes, since they fill the ring and bring checkpoints sooner. Logging
  changed rows instead of rewriting their pages would remove most of the excess.
- A step of folding runs before the caller has started the same poll's commit. It is 8 objects at leisure, and up to 256 when
  the next checkpoint is overdue.
