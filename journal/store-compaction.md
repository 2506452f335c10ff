# Compaction without a reverse map

The mechanism here still stands. When it runs, and where its copies go, [changed later](store-placement.md).

## The problem

At 80% full, random overwrites leave free space in holes of one or two blocks, and a batch of 64 writes becomes dozens of
requests. [Each costs about 10 µs](store-layout.md). To empty a segment one must find the maps that name its blocks, and nothing
leads from a block back to its owner.

## Options, on paper

| | Why not |
|---|---|
| Rewrite whole objects once they are fragmented | It moves blocks that are in nobody's way. Rewriting at 100 changed blocks of 256 adds 2.5 to the write cost. |
| Keep a summary with each segment, as a log-structured file system does | More to write on the commit path, and on a large drive one map read and one map write for each block moved |
| Sweep the maps and move each block as it is met | A random read for each block, which costs as much as the random write it saves |
| **Copy first, sweep afterwards** | Chosen |

The bitmap already says which blocks of a segment are live. So compaction copies them, in one read and one write, without
knowing whose they are, and remembers where they went. The next checkpoints sweep the maps and forward the addresses. On a small
drive nearly every map is being rewritten anyway.

This leaves little to get wrong. Nothing is journaled and no version is compared, because a newer write is in the overlay and
hides whichever address the map has. Data is not verified as it is copied; its checksum stays in the map, so rot is still caught
on reading. It does not put an object's blocks back in order, which matters little on flash.

**Writes never wait for it.** With no empty segment the allocator fills the emptiest holes. So the promise of space does not
depend on compaction, and compaction can have a budget: it runs only while maps, pages and copies together stay within 2.2 blocks
for each block that guests write.

## Is it worth it?

Not shown yet. Three alternating pairs of

    holdfast drive bench DIR --size 2G --overwrites 1.5 --depth 64,16,1 --rate 20000 --duration 3s [--no-compaction]

on a machine far too busy for timing (load average 43 to 82 on 32 cores, and the disk shared):

| Depth 64 | With compaction | Without |
|---|--:|--:|
| Device bytes per guest byte | 2.41, 2.59, 2.53 | 1.31, 1.31, 1.32 |
| Write requests per write | 0.41, 0.37, 0.37 | 0.75, 0.76, 0.76 |
| CPU µs per write | 9.0, 9.5, 10.9 | 6.4, 8.9, 8.2 |
| Thousand writes/s | 40, 46, 43 | 80, 35, 34 |
| p50 µs | 1,285, 1,193, 1,342 | 707, 1,096, 990 |
| The bare drive's p99 µs in the same run | 16,007, 787, 824 | 605, 14,151, 5,899 |

The counts are sound: compaction halves the requests and doubles the bytes. The timings are mostly noise, but they lean against
it. In the runs where the disk was calm, the store was nearly twice as fast without it. We had assumed the opposite, from the
disk's sequential rate being five times its random one, and forgot that each block moved is also read, and flushed by a guest's
barrier. Compaction should still win for large writes on an aged drive, which this benchmark does not try.

A quiet 8-core virtual machine agreed, at 1f2da3d (`holdfast drive bench DIR --size 2G --duration 6s`, one run each way, 80% full):

| Load | Writes/s, on / off | Commit p99 µs | CPU µs per write | Device bytes per guest byte |
|---|--:|--:|--:|--:|
| Depth 64 | 74,293 / 80,667 | 1,982 / 1,437 | 8.1 / 6.5 | 2.58 / 1.31 |
| Depth 16 | 42,597 / 50,533 | 1,055 / 675 | 12.7 / 9.4 | 2.89 / 1.34 |
| Depth 1 | 6,098 / 6,703 | 352 / 307 | 73.9 / 64.5 | 4.71 / 2.56 |
| 1,670 a second | | 615 / 518 | 150 / 160 | 6.53 / 2.46 |

The bare drive's write and flush had a p99 of 243 and 228 µs in those runs. So small writes [no longer drive it](store-placement.md).

## What we got wrong

It first ran flat out whenever it was behind. After a burst of writes it then spent its saved allowance on top of a light load:
5.4 blocks moved for each lone write. Now it starts on at most one segment for every ten blocks that guests write, and hurries
only when they have paused for 20 ms. That made it 2.5 to 3.9, so it still catches up at the cost of light loads.
