# Committing with FUA

## The problem

A commit wrote its data and its record, waited for both, and then sent a barrier. On a drive with power-loss protection the barrier
has nothing to do, yet it is the dearest part: io_uring cannot start an `fdatasync` without a second thread. On a device with no volatile
cache, `scripts/bench-lone-commit` counted 74 system calls for one commit, of which 24 went on passing three barriers to threads and
hearing back.

## Options

| | |
|---|---|
| Skip the barrier if sysfs says `write through` | Never built. Anyone with root can write that file, a controller can change its mind when its battery fails, and we would have read it once, at the start. |
| **Send data and record with `RWF_DSYNC`** | Chosen. The kernel sends FUA, or nothing, or a flush, by what it knows at that moment. Our own reading of sysfs only picks the faster of two safe methods. |
| FUA on the record alone | Wrong. FUA says nothing of the data, which is another write. The planted bug `data-lacks-fua` does this. |
| FUA on every write of the store | Not built. A checkpoint writes thousands of blocks that nobody waits for, and three barriers cover them all. |

## What relied on a commit's barrier

A barrier saves every earlier write, so we looked for anything that had come to count on commits' barriers.

| | |
|---|---|
| Earlier batches | They did. A batch now counts only when all earlier batches' writes have completed too. This gapless prefix is what a barrier was credited with before, so the two methods share that code. |
| The durable point in each journal block | It is that same prefix, so recovery's rule for a torn tail is unchanged, and so is the format. |
| Index nodes, pages and compaction's copies | No record names them. Only a superblock does, and a checkpoint asks for a barrier of its own before it writes one. They now stay volatile for longer, which is harmless in free blocks. |
| **The checkpoint's barriers** | To save a flush, a checkpoint let its barrier wait for any batch that was being written, and shared that batch's. With FUA no such barrier comes, and on a busy drive some batch is always being written. The checkpoint would have starved until the journal was full. It now waits only where commits use barriers. |
| What a killed process left in the cache | Recovery begins with a barrier, under either method. |
| The order of errors | Through the page cache, Linux reports a failed write to just one of the syncs that run at once. A write could then seem durable because its neighbour had taken its error. Such drives keep to one barrier at a time. |

## Which drives take it

We had no drive with native FUA. The stand-in is a loop device over tmpfs, marked `write through`, which is true of it. It completes
requests on another thread, as a real device would by interrupt. The disk is a virtual one with a write cache and no FUA. The machine had
8 cores, Linux 7.3 and noisy neighbours. Figures are medians of three alternating runs, with barriers first and then with FUA.

```sh
scripts/bench-lone-commit --sync-method barrier fua --only counts --seconds 5 --place FOLDER
holdfast drive bench FOLDER --size 512M --overwrites 1 --depth 64 --rate 20000 --duration 1500ms --sync-method METHOD
```

| Files on | System calls for a lone commit | Its CPU, µs | Lone commits a second | One store at depth 64, 1,000 writes a second | Its p99 at 20,000 a second, ms |
|---|--:|--:|--:|--:|--:|
| tmpfs | 42 → 38 | 476 → 369 | 2,242 → 2,781 | 249 → 224 | 1.8 → 0.8 |
| ext4 on the stand-in | 76 → 44 | 813 → 496 | 1,885 → 2,352 | 138 → 156 | 2.6 → 1.7 |
| XFS on the stand-in | 76 → 47 | 741 → 597 | 2,095 → 2,158 | 110 → 125 | 3.1 → 1.9 |
| ext4 on the disk | 79 → 59 | 883 → 869 | 1,570 → 1,249 | 76 → **45** | 4.9 → 3.3 |

So a file on ext4 or XFS follows its device, and tmpfs takes FUA. The counts and the p99 favoured FUA in every round, but most
of the rates have ranges that overlap. On the disk each write pays for a flush, and the store's best rate falls by 40%, so it keeps barriers. Its
p99 at a moderate load was better with FUA in all three runs, which we had not expected and have not explained.

Other file systems keep barriers, because we have not measured them.

## What the simulator found

We first gave each simulated drive its own method. Three tests then failed because a drive was blamed for limping: with erratic latencies,
a barrier drive waits twice for each commit where its FUA peers wait once. The managers were right that it was the slow one, so a seed now
gives all its drives one method. Real drives of one model also get one method. A group that mixes slow drives with fast ones
was at risk of that verdict before.

## Not known

On consumer NVMe drives, FUA is native but waits for the flash. We expect it to cost no more than a flush for a lone commit, and it may cost more
under a flood. `holdfast drive bench` shows which, and `--sync-method barrier` is the remedy.
