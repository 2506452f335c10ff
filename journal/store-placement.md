# Where writes go on an aged drive

Writes of more than two blocks, and what earns compaction, [changed later](store-ageing.md).

## The problem

With six drives on one virtual disk, 64 committers made 36,000 commits a second on fresh drives and a third of that later.
The kernel's counters said why. For each block of each copy, the disk wrote 3.8 blocks and read 3.3.
[Compaction](store-compaction.md) stood aside in a flood, saved up its allowance, and spent it on the commits and reads that
came next.

## What the disk charges

A throwaway io_uring program, on an 8-core virtual machine. The disk serves one request at a time.

| Blocks in a request | 1 | 2 | 4 | 16 | 64 | 256 |
|---|--:|--:|--:|--:|--:|--:|
| Write, µs | 11.2 | 12.5 | 15.0 | 29.7 | 82 | 329 |
| Read, µs | 7.4 | 7.9 | 10.8 | 25.5 | 84 | 344 |

So a write costs 10 µs and 1.25 µs a block, and a flush took about 50. On paper, with 83% of the blocks in use, a block
written into holes then costs 8.4 µs, and one written to a segment that had to be cleaned for it 9.3. **Under steady small
writes compaction cannot win**, even on a disk so fond of long requests. On NVMe, where requests run in parallel, we expect it
to do worse. It can only move work to a better time, or serve writes that will stay in one piece.

## What we chose

| Kind of write | Goes to | Why |
|---|---|---|
| 64 KiB or more | Empty segments | It will probably be read and overwritten whole, and so free whole segments. |
| Small, sharing a batch | Long runs while more than 4% of the drive has them, then the longest holes, and only those | Shorter holes grow as their neighbours die. |
| Small, a batch by itself | The smallest holes | It is one request anywhere, so a light load uses up no long runs and needs no compaction. |
| Maps | Long runs, and every other hole of that segment | Nearly all die at the next checkpoint, unless data settles among them. |
| Compaction's copies | The smallest holes | 48 blocks copied gain 64 of empty segment. Copied to another empty segment, they gain 16. |

**Compaction runs when nobody wants the drive**: flat out after 200 ms without a read or a change, and one segment every 20 ms
in gaps of 10 ms. It stops when 17% of the drive is in empty segments. Under load only writes of 128 KiB or more earn it, and only while
less than 4% is empty. Its budget of 2.2 background blocks for each guest block stays.

**A checkpoint keeps step with the writes**, and is spread over half the time until the next.

## The numbers

The store alone, 80% full and aged, on that machine: `holdfast drive bench DIR --size 2G --overwrites 1.5 --depth 64 --rate
40000 --duration 2s`, two runs each, before the rule for maps and with 2% kept instead of 4%.

| | Depth 64, writes/s | Blocks, requests for each | p99 at 40,000/s, µs |
|---|--:|--:|--:|
| Before | 73,500, 89,500 | 2.5, 0.36 | 1,278, 1,557 |
| **After** | 84,600, 78,200 | 1.31, 0.60 | **876, 959** |
| After, but with checkpoints that do not wait | 78,100, 85,200 | 1.31, 0.59 | 12,767, 9,607 |

The cluster of [the comparison](../scripts/README.md) at a quarter of its size, on a quiet 32-core virtual machine, with the
same early version. Three alternating runs of 2 s for each row, in this order. The drives hold 76% of their size, which is
about 86% of their capacity.

| Per second | Before | After |
|---|--:|--:|
| Fresh: fleet | 32,200 (30,300–32,900) | 34,100 (33,800–35,100) |
| Then flood | 58,400 (57,700–58,700) | 70,400 (66,900–71,900) |
| Overwriting everything at random | 36,900 (34,200–38,600) | 38,500 (35,800–39,700) |
| Straight afterwards: fleet | 16,800 (15,000–17,600) | 23,800 (23,300–25,200) |
| p99 at 20,000 commits/s, ms | 10.4 (9.5–11.5) | 11.8 (9.5–18.8) |
| read | 123,800 (115,800–132,600) | 117,400 (111,500–122,700) |
| stream, MiB | 373 (365–386) | **213 (213–238)** |
| After 4 s of rest: fleet | 18,900 (17,500–19,000) | 34,600 (34,600–38,800) |
| p99 at 20,000 commits/s, ms | 11.8 (9.5–13.5) | 2.9 (2.8–3.2) |
| flood | 47,100 (44,300–47,300) | 53,000 (52,200–57,800) |

Then the final version, against the same commit with this work and [the flusher](barriers-on-the-callers-core.md) taken out.
**That machine's host was busy**, in all three of the old version's runs and the last of the new, so trust the counts more
than the times. The old version's first run was cut short, which also spoilt the new one's first fresh cluster.

| | Before | After |
|---|--:|--:|
| Fresh, in the suite's order: deep | 41,500, 67,500, 80,900 | 86,700, 75,800 |
| flood | 42,800, 56,000, 59,200 | 50,000, 51,700 |
| read | 54,400, 62,100, 88,200 | 116,500, 99,100 |
| stream, MiB | 233, 351, 542 | 234, 333 |
| 80% of capacity, while overwriting twice | 29,500, 31,800, 45,200 | 55,300, 45,500, 61,800 |
| Straight afterwards: fleet | 16,500, 10,300, 14,200 | 25,000, 23,300, 21,700 |
| Its blocks written and read, for each of a copy's | 3.5 and 3.4 | 1.46 and 0.12 |
| p99 at 20,000 commits/s, ms | 45, 68, 17 | 5.2, 6.5, 168 |
| After 3 s of rest: fleet | 13,300, 13,800 | 36,300, 29,400, 16,100 |
| p99 at 20,000 commits/s, ms | 68, 24 | 2.5, 2.5, 8.0 |

On the 8-core machine, the final version against the one we began from, in the suite's order on fresh drives, three times each:

| | Before | After |
|---|--:|--:|
| fleet | 24,500, 22,900, 22,400 | 24,100, 16,300, 17,200 |
| deep | 82,100, 84,600, 87,700 | 98,400, 82,100, 84,700 |
| flood | 64,300, 62,600, 67,600 | 73,500, 68,100, 70,200 |
| read | 93,900, 80,800, 94,200 | 133,500, 115,400, 129,800 |
| stream, MiB | 649, 664, 679 | 600, 498, 570 |
| stream again | 699, 624, 674 | 864, 684, 775 |

The two low fleet figures came with the same counts of requests and blocks. The machine varied that much between runs of one
version, so we take them for noise, but did not prove it.

`budgets.rs` among the store's tests holds the counts: 1.30 blocks and 0.52 requests for a steady small write, and 0.08
requests in a burst after a rest.

## What it costs

- **A stream straight after a flood is slower at first**, because the old compaction had prepared for it at the reads' expense.
  On the 8-core machine its first 2 s made 467 MiB/s against 698, and the next 804 against 669.
- **Compaction runs after the load has gone**, on purpose. Let it finish before measuring anything else on the same disk.
- **A drive that never pauses stays in its holes.** On this disk that is about 24,000 commits a second for the six, not 35,000.
- **Data overwritten at random is slow to read in sequence**: 442 MiB/s at one request a block, against 1,514 when fresh.
  Nothing puts an object back in order. Lone blocks and compaction's copies now scatter more than they did.

## Other options

| Tried | Result |
|---|---|
| The emptiest segment and every hole in it, as before | In a throwaway model at 73%, 79% and 82% in use: 0.54, 0.64 and 0.69 requests a block, against 0.41, 0.54 and 0.63 for the longest holes |
| Also taking holes one shorter than the best | 0.42, 0.58 and 0.66 |
| No compaction for large writes | Three streams in turn made 233, 260 and 258 MiB/s, against 202, 330 and 518 with it |
| Twice as much of it | 483 and 768 MiB/s against 467 and 804: no gain |
| Keeping 2% or 5% of the drive for large writes | Flood 68,000–75,000 or 63,000, and the next stream 376–429 or 510–538 MiB/s. We took 4%. |
| Maps taking only the long runs of their segment | 0.58 requests for each write, against 0.52 |

Not built: a stream for blocks that were written lately. On paper it saves a tenth of the disk's time under skew, but each block
that it misjudges spoils one of the few long runs.

## What we got wrong

- **We expected holes to be cheap once compaction was out of the way.** In a steady flood the two designs tie, as the sums above
  say. The gain is in the waits, the wear, and what follows a pause.
- **Idle compaction swept every map for every few segments.** The idle checkpoint began as soon as a round had anything, and
  ended it. That had always been so, and is part of why the old version was no better after a rest.
- **Reads did not count as load**, so compaction ran flat out under them.
- **Gaps of 5 ms are not idleness.** A lone committer's writes miss a given drive that long many times a second.
