# Placement on a drive that never pauses

This changes [where writes go](store-placement.md), and when [compaction](store-compaction.md) runs.

## The problem

Under steady database traffic, commits grew slower by the minute. In one run of `scripts/bench-steady` at 05f7c75, the write requests for
each commit rose from 5.8 to 9.3 in five minutes. From the sixth minute p99 was mostly 30 to 100 ms, where it had been 4. And a stream that
followed a flood of small writes made 0.4 of Ceph's rate. There were three causes.

- **A log and its database's pages shared segments.** A log is overwritten within minutes, and most pages last for days. So pages settled
  in the long runs that the log had freed, until each append had to be divided among several holes.
- **The long runs that were kept for large writes wore away.** They were counted as segments that had 16 free blocks in a row, and so could
  be three quarters full.
- **Large writes earned compaction at once**, a block moved for each block written. That halved a stream's rate. It also fed on itself,
  because a database that is delayed makes large appends.

## Is compaction needed at all?

On flash with blocks of 4 KiB it is not needed for space, since any hole takes a block. It does nothing for the index, which has an
entry for each block wherever that lies. It does not speed up reads, since it puts nothing back in order. And [small writes cannot gain by
it](store-placement.md#what-the-disk-charges). It buys one thing, which is long runs of free space. Those save requests for writes of more than
two blocks, and they are what [can be discarded](store-discards.md).

It turns out that good placement keeps those runs without any compaction, but cannot bring them back once they are gone. Column C below
is the store with no compaction. It does as well as any until a flood has scattered the free space, and then it never recovers. So
compaction stays, as the repair for that case. Under a steady database, or under lone writes, it now moves nothing.

## What we chose

**A write is kept in one piece.** It passes by holes that are too short for it. A page of 8 KiB takes a hole of two blocks, and leaves the
single ones to single blocks.

**Medium writes have segments of their own.** Those are writes of over 8 KiB, apart from aligned ones of 128 KiB or more. Small writes
enter their segments only when no other holes are left. This separates hot data from cold without keeping any history, because the size of a
write says enough: a log's appends are medium, and pages are small. Where pages are 16 KiB they count as medium, and leave holes that the
next page fits.

**Small writes leave 45% of the free space in empty segments**, up to a tenth of the drive. That is where a stream, a rebuild or a new log goes.
It packs floods of small writes into fewer holes. So a drive that has taken its own size in such floods, without one large write, gives these
segments up.

**Compaction is earned by the harm that it can undo.** The store counts the extra requests of writes that had to be divided. Four of a
medium write's earn one move, and each of a large write's earns two. It copies one segment at a time, with four writes in flight unless
a stream is running. It still runs by itself when the drive is idle, but a caller that is waiting for a slow drive no longer counts as idle.

## The numbers

`scripts/bench-ageing` runs the real store on a modelled drive of 4 GB that is 85% full. A period writes as much as the drive holds.
Each figure is the time that [our virtual disk](store-placement.md#what-the-disk-charges) would take for each block that guests write, in
microseconds, with the write requests in brackets. The journal and the index are included.

| | Before | **A: chosen** | B: empty segments kept for good | C: none kept, and no compaction |
|---|--:|--:|--:|--:|
| A database with large commits, first period | 5.2 (0.37) | 5.2 (0.37) | 5.2 (0.37) | 5.0 (0.35) |
| The same, sixth period | 7.6 (0.61) | 5.7 (0.42) | 5.7 (0.42) | 5.4 (0.39) |
| A database with small commits, first period | 7.8 (0.62) | 7.6 (0.60) | 7.6 (0.60) | 7.2 (0.56) |
| The same, sixth period | 10.1 (0.84) | 8.3 (0.67) | 8.5 (0.69) | 8.4 (0.67) |
| Lone writes, sixth period | 23.4 (2.05) | 23.6 (2.08) | 23.6 (2.08) | 23.6 (2.08) |
| A flood of half a period | 6.3 (0.48) | 7.6 (0.61) | 7.6 (0.61) | 5.1 (0.36) |
| Then a stream, first pass | 7.4 (0.48) | 2.0 (0.06) | 2.0 (0.06) | 7.1 (0.57) |
| Third pass | 6.8 (0.40) | 1.6 (0.03) | 1.6 (0.03) | 5.3 (0.40) |
| A flood, sixth period | 9.5 (0.80) | 9.4 (0.79) | 11.2 (0.96) | 9.4 (0.79) |
| Then a stream, first pass | 13.1 (1.06) | 13.3 (1.08) | 2.1 (0.07) | 7.8 (0.65) |
| Fourth pass | 8.4 (0.54) | 4.9 (0.32) | 2.6 (0.11) | 7.2 (0.59) |
| Then large commits, sixth period | 10.2 (0.87) | 5.8 (0.43) | 5.7 (0.42) | 9.6 (0.81) |

"Before" is fe02cbe. B is 70f7011c, and a50e9c0f made it A. C is A with `Kept::segments` and `free_run_blocks` both zero.

B is much better for a stream after a long flood, and a fifth worse for the flood itself. We chose A because small writes are the main job,
and because in the long run it is no worse than before for a drive that takes nothing else. The test that holds a long flood to 0.56 requests for each block
fails under B, with 0.85.

A drive of 15 TB cannot be aged like this, even in virtual time. Its shares of free space are the same, so we expect the same counts
for the data. Lone writes cost there what they did: 2.79 blocks in 2.29 requests, in `scripts/bench-full-size`. The kept segments there are over a terabyte, which is more than most streams.

[Release 1's figures](release-1-speed.md#drives-that-never-pause) has the runs on real disks.

## Compaction on the smallest drives

In a few of the simulator's seeds, such as 3100005087 at d023cb1, compaction copied almost nothing while the guests never paused. A trace
showed two causes. It did not run while a checkpoint was late, and on those drives every checkpoint is. And it would take only the two emptiest
segments, which were the two that the index was writing to. Now it runs however late the checkpoint is, and takes fuller segments if
it cannot have the emptiest. Drives under 64 MiB also go on compacting until half of them is empty, since the new placement often left them nothing to do.

In 400 seeds of the `compaction` profile, the slowest needed 268,000 events for its three cuts before, and 86,000 afterwards. A seed fails if
one cut takes 500,000. Of 19,760 further seeds, from 3100000000 on, none failed.

Rounds could also be fruitless. One that had found a single segment still swept the whole index. Now a round waits for more, a
sweep's reads count against the allowance, and no segment is copied while the drive is short of room.

## What it costs

- **A short flood takes a fifth longer on that disk**, since it no longer uses up the empty segments. A lone write takes one request wherever it
  goes, so a drive under Harrowgate's load pays next to nothing.
- **A stream after a long flood is still slow**, and at first slower than it would be with no compaction. It is about as slow as before.
- A start forgets which segments are the medium writes'. They claim them again as they write.
- A drive that was filled by unaligned large writes has all its segments marked as medium. Small writes then take them over one by one,
  the log's among them.

## What we got wrong

- **We first counted every write of 128 KiB as large.** A database with a backlog makes such appends, and they left the log's segments.
- **The first 15-minute run still decayed**, from 6.4 to 8.0 requests for each commit, after a stall of half a second. Compaction then moved little, and the drives
  wrote twenty times as much more. We put that down to the point above and to sweeps for single segments. The model reproduced neither, and
  two later runs with stalls of their own did not decay.
- **We blamed held blocks for the starving compaction**, and built a way to set a segment aside until its writes had settled. It changed
  nothing in 600 seeds, and we did not keep it.
- **Mild compaction for streams is the worst choice.** With one move for each extra request, a stream in the budget test still took 0.17
  requests for each block after nine passes. With two, and credit that lasts through a sweep, it takes 0.04 to 0.10 by the fifth.
