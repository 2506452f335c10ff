# What the store's torture tests found

## The problem

Replication cannot save a write when all copies lose power together, so one store has to be right
alone. Its tests (`crates/core/store/tests/torture`) were written from its public interface before its
code was read. Only then was the code read, looking for trouble, and each suspicion made a test.

## The oracle

The weak check is per block: each holds its last acknowledged write or a later one. We check
something stronger, because copies compare heads to decide who is behind: after any crash the whole
store (blocks, versions, notes, heads) must equal the model after **some one prefix** of the changes,
and that prefix must hold all that was acknowledged. A lying drive may shorten the prefix or turn
blocks into `Lost`, and nothing else.

Reading a whole store after each recovery gives it time to checkpoint, which would hide the crash
that comes straight after a recovery. So half of the time a twin is read instead, made from the
drive with its cache dropped. That also checks that a recovery shows nothing that is not durable.

## The numbers

    HOLDFAST_SEEDS=100000..127000 cargo test --release -p holdfast-store --test torture \
        a_hundred_thousand -- --nocapture

| | In every `scripts/test` | The command above |
|---|--:|--:|
| Power cuts | 108,642 | 1,012,532 |
| during a barrier | 30,178 | 281,268 |
| during a checkpoint | 79,684 | 743,103 |
| during a compaction | 46,943 | 448,543 |
| during a journal wrap | 20,571 | 190,714 |
| during a recovery | 11,941 | 112,307 |
| Violations | 0 | 0 |

A cut with its checks takes about 2 ms of one core. The counts move whenever the store's timing does.

## The bugs

We expected the random power cuts to find the most. They found no loss at all: the store passed
them on its first run. Every bug that could lose data needed damage, and was found by reading.

1. **One unreadable block, just past the end of a quiet journal, made the drive unopenable.** Found
   by damaging every block in turn. Recovery was right that the block might hold a commit. Now the
   first frame after a checkpoint takes two blocks, so one bad block cannot hide it.
2. **Acknowledged changes vanished silently if both copies of the newest superblock were
   unreadable.** Found by reading. Changes that find no room in the ring are never journaled: the
   checkpoint alone saves them. Recovery took the unreadable superblocks for torn ones, fell back a
   generation, found a consistent journal, and opened without all 1,500 changes of the test. Three
   thousand random runs with read errors had missed it. Now an unreadable slot with no
   valid copy is `HistoryLost`, and the idle store seals such a checkpoint, so that rot shows too.
3. **A drive whose first MiB was zeroed opened as if current**, from the copies at its far end and,
   on a small drive, without its journal. It would have voted with old data. Now it needs salvage,
   which marks it outdated.
4. **A drive that had been reused for something else was opened and written to**, for the same
   reason. Now it is `Foreign`. The price: silent garbage over both front superblocks at once also
   reads as foreign, and that copy is rebuilt. That happened in 4 of 60,000 runs on lying drives.
5. **Promised room was refused** to a restore that put data in one half of an object and a marker in
   the other. The usual 108,642 cuts had missed it. It turned up when one of the mutations below
   happened to shift the timing.

The tests had a wrong guess of their own. They first demanded that one bad block never stop a drive
from opening. But until a checkpoint empties the journal, an unreadable seal, or the block after it,
cannot be told from one more commit. The test now demands that the error names the block and that
salvage then finds everything.

## Can the tests fail?

`scripts/planted-bugs` keeps eight store bugs, each caught within three seconds. Beyond those we broke
the store in 26 other ways, one at a time: each barrier of recovery and of a checkpoint removed, each
checksum skipped, blocks freed under a reader, and so on. The tests caught 24.

- One survivor let the map cache ignore checksums. It seems harmless, since every new map replaces
  the cached one at its address as it is written.
- The other ignored a journal block that speaks of a newer superblock. The test meant for it let the
  store idle so long that a second checkpoint healed the damage. That test is fixed, and catches it.

Fuzzing with random damage only ever exercises the first checksum, so the fuzzer forges: it mutates a
superblock, page, map or journal block and then repairs every checksum above it. Of 100,000 such
images, 77,157 opened and were read, written, audited and emptied. None panicked.

## Still open

- Damage to the last batch before a cut looks like a torn tail. The store then shows a shorter
  prefix, and only another copy can tell. An idle store closes this window after 100 ms.
- Only `holdfast drive check` reads the second copy of a checkpoint's page. A running store does not
  notice damage to it, though it rewrites every page within 1,024 checkpoints.
- The tests use drives of 4 MiB to 1.2 GB, and one sparse drive whose addresses pass 32 bits. None
  crashes a store with millions of objects.
