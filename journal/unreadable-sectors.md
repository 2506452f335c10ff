# Sectors that a power cut leaves unreadable

## The problem

A drive that loses power while it programs a sector may be unable to read that sector afterwards.
Recovery used to reason that an unreadable block might hold an acknowledged commit. So it kept a
frame whose data it could not read, and it marked the drive as outdated if it could not read the
block where the journal ended.

That is cautious for one drive and wrong for three. The copies of a group write the same commit at
the same instant, so one cut can ruin it on all of them. With the data ruined on each, an overwrite
that was never flushed hid the saved block beneath it, which then read as an error. With the
journal block ruined on two, both were marked outdated and every group on them stalled. No test had
seen either, because the simulated drive's cut only garbled blocks.

## The decision

An unreadable block is treated as a garbled one. Above the last point that a later journal block
vouches for, it is a torn write. Below that point it is rebuilt, reads as lost, or is reported as
`HistoryLost`, and older data never shows in its place.

The price is that an acknowledged commit which turns unreadable in the 100 ms before it is sealed is
dropped from that copy without a word, as one that rots always was. The other copies hold it.

The first frame after a checkpoint used to take two blocks, only to soften the old rule. That is gone.

## Two things that the simple rule would have broken

**Read errors that pass.** A loose cable fails reads of sound blocks. Under the simple rule a drive
that failed every read during replay would open with an empty journal. More attempts do not help
while the fault lasts. So each failed read is followed by a read of the superblock, which is known to
be sound, and the failure is believed only if all of those succeed. Otherwise the drive stays offline
and unchanged. With ten attempts, random errors at any rate `p` pass for a ruined sector with a
chance of at most `(p (1 - p))^10`, which is under one in a million.

**Superblocks.** Both copies of a new superblock were written together, and the three drives of an
idle group checkpoint together too. Two unreadable copies meant `HistoryLost`, for a good reason:
changes that found no room in the ring are saved by the checkpoint alone. We saw three ways out.

| Option | Why or why not |
|---|---|
| Call two unreadable copies a torn write | It would silently lose those changes again, which [torturing the store](torturing-the-store.md) had found once. |
| Acknowledge such changes only after a journal block names the new superblock | Safe, but it adds a state to the commit path for a rare case. |
| Write the copies one at a time | Chosen. A cut can ruin only one, so two still mean a loss. It costs one more barrier for each checkpoint and each start, and a busy drive shares that barrier with its commits. |

One at a time is not enough by itself. A cut ruins the back copy; two generations later another cut
ruins the front copy of the same slot; now both are unreadable. Recovery therefore repairs a ruined
copy of the superblock that it rests on before it writes the next.

## In the simulated drive

A ruined block holds a fixed pattern, and the drive fails any read that meets it. A list of bad
addresses would have had to be kept in step with snapshots, with the undo log and with drive files
that tests copy or replace. As contents, the damage follows all of those by itself.
