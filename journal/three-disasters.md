# The three disasters

A power cut in a storm of flushes, in compaction, and in a rebuild and the replay after it. Random faults seldom meet
these states, so each has a scenario that waits for its state and fails if it never comes.
[testing/README.md](../testing/README.md) has the commands. Every run below shared 32 cores with 40 to 200 other busy threads,
so the times are upper bounds.

## Knowing what a cut met

The simulator looks into the cores after every event. For real processes we considered `holdfast status`, but reports
come once a second and the states last milliseconds. So servers can log each change, and the scenario follows the logs,
freezes the victims, reads the logs again, and thaws them if the moment has passed.

Wrong turns:

- A guest that keeps 512 requests in flight, most of them flushes, ends up with a queue full of writes, since those are
  slower: 1,500 flushes beside 8,000 writes. Capping the writes made it spin on flushes with nothing to save, 40 million in
  8 seeds. It now fills its queue with flushes only just after a write has been answered.
- "A copy is catching up" was first taken for "a rebuild is under way". But wiping a drive restarts its server, and its
  neighbours catch up too. Only the wiped drive counts now. Two of the cuts below were made before this was right.

## Results

| Simulator profile | Seeds | Cuts in the dangerous state | Failed |
|---|--:|--:|--:|
| `flushes`: 24 to 32 volumes, 3 or 4 connections each, 128 deep | 100 | 300 | 0 |
| `compaction`: three 8 MiB drives, 3 MiB of data in 25 to 49 objects | 10,000 | 30,000 | 0 |
| `rebuild`: 64 MiB drives, a few dozen objects | 871 | 971 in a rebuild, 871 in replay | 0 |

Of the cuts in `rebuild`, 1,567 raced a snapshot, 133 a snapshot's delete and 133 a volume's.

| `holdfast disaster` | Cuts | What they met | Promises |
|---|--:|---|---|
| `flush-storm` | 10 | At least 4,000 flushes in flight, from 24 volumes with 4 connections of depth 128 | kept |
| `compaction --rounds 20` | 20 | 5.3% to 26% of about 230 objects being rewritten | kept |
| `rack-cut --rounds 2 --sparse 20T --drives 12` | 4 | 21 million objects, 63 million with their copies | kept |
| `rack-cut --rounds 1 --sparse 8T --drives 8` | 2 | 8.4 million objects; a rack, 20,384 objects into a rebuild of a million | kept |
| `rack-cut --rounds 2 --real 4G` | 4 | 4 GiB of data, 12 GiB with its copies | kept |

In the 20T and 4G runs the whole cluster's cut met the wiped drive's rebuild (81 objects in, and 1,230 of 12,255). The
rack's cut came too soon in both, and met only copies catching up; the 8T run, and those at the default size,
met the rebuild itself. All cuts in replay met a replay. Afterwards every volume was deleted, and every drive came back to no bytes
and no objects.

With `shared-dirty-flag` planted, `flush-storm` lost saved writes in 1,164 blocks in two cuts. In the simulator three of
four seeds lost saved writes; the fourth failed only because such flushes never pile up to 4,000.

## What was scaled down

- The 21 million objects are whole-object trims over a snapshot. Each is a real row in three directories, and is listed,
  pulled, checkpointed and deleted like any other, but has no data and no map block. 4,096 or so hide real data and were
  read back; the rest were counted, to within 1%.
- They lay on 36 drives, and one drive's 1.8 million were rebuilt in each round, in 460 s and 290 s. Not 20 TB's worth.
- The real bytes were 4 GiB, to fit in memory beside other work. The drives were simulated ones, in files.
- Guests and the operator worked through both cuts and the recovery, then rested while the rebuild finished.
- On two cores the flush storm never built up. Every wait there is over 100 ms, after which a guest audits its last writes, and those reads took the
  places of its flushes. Audits now wait until the storm is over, and the drives are slowed further for as long as it has not built up.
- Drives were slowed to hold each state open: by 20 ms in the flush storm, 100 ms in the rebuild and 300 ms in replay.
- The sparse run took 8.5 GB of memory and 21 GB of files, and 32 GB of files while everything was being deleted.

## What they found

**The background scrub could hold a thread for seconds.** A step that meets only trimmed blocks needs no I/O and earned no
pause, so the scrub went through millions of them without looking at the network. Filling the sparse volumes set off
4,002 evictions in three minutes. A guest that trims a large clone would have done the same. It now pauses after 128 such
steps, and the same filling caused none in its first 45 s.

**Sparse objects were rebuilt at two for each barrier**: about 400 a second, however little they held. A pull that brings
at most four blocks now gives up its turn while it waits for the barrier, which made it about 8,000 a second. We have not
measured what that costs guests.

## A campaign that did not heal

`holdfast campaign --seed 2 --duration 6m --rate 1000` kept every promise for 65 rounds, then did not become healthy
within 170 s. One drive in a rack of two had ended up with no objects, and its neighbour, with twice its share, was dropped
as slow again and again. The machine had about 200 runnable threads, so that drive's thread may simply have been starved.
Why its neighbour was empty, and what now moves groups back to it, is in [moving-copies.md](moving-copies.md).
