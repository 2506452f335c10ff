# Telling the drive what is free

## The problem

The store never overwrites live data, so in time it writes to every block of its drive. An SSD that is never told what has been freed
then believes that it is full. Its garbage collection copies dead data, which slows writes and wears it out.

## What we chose

**A discard is treated as a write of garbage.** It goes only to blocks that the allocator could give to a write at that moment. That one
rule covers checkpoints, replay and reads in flight, since a block becomes free only when none of them can need it. While a discard is in
flight its segments are offered to no write. They are borrowed from compaction's reserve, which guests are never promised, so a discard that
hangs costs no commit anything. If one fails it may still be on its way, so its segments stay out of use until the next start.

**Only whole empty segments are discarded**, and neighbours share a request of up to 64 MiB. A pass over the drive starts once 1 GiB has
emptied, or a sixty-fourth of a small drive.

**The drive sets the pace.** After each discard it is left alone for 200 times as long as that one took. Some SSDs serve nothing else
during a discard. Even they then delay only one commit in two hundred, which is too few to move the p99, though it would show in the p99.9.

**Nothing is saved.** The first pass after a start discards every empty segment. That makes up for discards that a power cut has undone,
and for whatever was on a drive before it was formatted.

| Option | Why not |
|---|---|
| Discard every hole as it is freed | Random overwrites free single blocks, so this adds a request to every write. Lone writes fill those holes first anyway. |
| Save which segments have been discarded | It is one more structure to write and to recover, and saves only a slow pass after each start. |
| Send discards through io_uring | That needs Linux 6.12. `BLKDISCARD` on a thread of its own works everywhere, and under every engine. |

## Files get no discards

Punching holes in a drive file hurts. We timed a direct write of 4 KiB and its `fdatasync`, on ext4 on a virtual disk, with a throwaway
script. These are three runs of 2,000 writes, in microseconds.

| | p50 | p99 | Longest |
|---|--:|--:|--:|
| Into written space | 91, 102, 98 | 146, 190, 171 | 635, 271, 231 |
| The same, while 32 MiB are punched elsewhere in the file every 10 ms | 83, 90, 97 | 227, 1,538, 532 | 5,121, 6,191, 7,658 |
| Into a hole | **195, 209, 207** | 290, 298, 320 | 689, 1,694, 1,964 |

A punch took 4 to 6 ms, and a write that met one waited about as long. A write into a hole takes twice as long, because the file system has
to commit its own journal too. It could also fail for lack of space. So a file refuses discards, and the store stops asking.

## How it is tested

The simulated drive puts a discard through its cache as a write of zeros or ones, to all, some or none of the blocks. So a power cut can
undo it, tear it, or land it while it is in flight, and a request that overlaps one panics. Drives under 64 MiB discard without pauses,
which puts discards into every torture test and into the simulator's runs on such drives. Four planted bugs break the rules above. A loop
device shows that the real request reaches exactly the blocks that it names.

## What is not shown, and what it costs

- **We had no SSD to measure.** The gain is what the literature reports, and not something that we saw.
- **Free space in holes smaller than 256 KiB is never discarded.** If volumes that were written at random are deleted, the drive hears of
  their space only as far as [compaction](store-ageing.md) gathers it, which is at most a sixth of a small drive and 768 GiB of a large one.
- At 200 µs for each request, scattered segments are discarded at about 6 MiB a second, and long runs at 1.6 GB. A start forgets how
  far the pass had come.
- Nothing is discarded while a round of compaction holds all of the reserve.
