# Sealing the last write

A design with a model, `testing/model/src/seals.rs`. It ends two ways in which a flushed block reads as older data, both found by a separate model run that tested the store:

- The last write before a cut rots on all three drives, and each takes it for a torn one.
- One drive loses it without a trace, it rots on a second, and the third starts late.

It also ends [the wait for a dead third drive](bugs/last-write-rots-on-two.md#how-often-a-group-waits) that follows 11 to 16% of a busy group's cuts.

## The rules

A **seal** is a durable block which says that a frame of the journal, with its data, was durable before it.

1. A drive reports a write only once its seal is durable.
2. Nothing that could be taken for that seal is written until the frame is durable.
3. A bad frame with a whole seal is damage. Its blocks are markers, which other copies repair.
4. A bad frame with a garbled seal is doubted. A bad frame with no seal is torn, and is dropped with no doubt.
5. One drive's doubt makes the group wait for the rest. If no drive has the write, it is an error, and never the block beneath.

The model has one write on three drives, any tear at the cut, any rot, and one drive that loses blocks silently. With all the rules no saved block goes back, and a cut alone neither makes the group wait nor loses a block.
Without 1, the first half of 4, or 5, a saved block goes back. Without 2 or the second half of 4, an ordinary cut turns a saved block into an error.

## The options

| | Harm to one block of each drive | To a frame and its seal | Waits after a cut alone | Format |
|---|---|---|---|---|
| Before | Older data | | Yes | |
| A. The next journal block is the seal, and doubts stay | Safe | Older data | Yes | Unchanged |
| B. The same, but a garbled end is never doubted | Not modelled | Older data | Not modelled | Must say who sealed |
| **C. Seals have places of their own** | Safe | Safe | No | New |

B is what [the first entry](bugs/last-write-rots-on-two.md) seemed to promise, and it was our first guess. But two garbled blocks at the end of two journals wait safely today, and would then give older data.
In the ring, nothing tells a frame and its rotten seal from two frames that were torn together, or from one frame of two blocks. A seal in a block reserved behind each frame does not help, since a garbled frame does not say where it ends.

## What was built

C, without going by way of A. We had planned eight slots, one for each unsealed frame, taken from the ring behind a new format. Three guesses in that were wrong.

- **Two places are enough.** Seals are written one at a time, and each announces where the next will end: at what has been written by then, or else after one more frame. So the whole seal says what the garbled one covered.
  A limit of seven unsealed frames would have held up a drive with slow flushes, which writes many frames during each.
- **It needs no format.** The places were two of twelve probe blocks. A seal names its session, so a drive whose last session was release 2's has none, and its tail is doubted as before. Release 2 ignores seals.
- **Fillers had to move.** A recovery's new superblock disowns the old seals. A cut between that and the fillers would have left torn blocks with nothing to say that they were only torn. They now go first, unless they are evidence.

The trailer is gone, since a seal does its work. A sealed frame that cannot be rebuilt is `HistoryLost`, as it was behind a trailer. A garbled seal beside a frame that was never written raises no doubt: if that drive has lost the frame, it is the one liar that the group allows for.

Rule 5 applies to a drive [whose last session sealed](bugs/sealed-doubts-are-given-up.md), which each copy says in its answer. After release 2 any cut may leave doubts, and one alone must not hold a group up. Where all drives doubt the write, the group stalls for `trust-survivor`, since there may be no record of which block to mark.
This falls short of the model in one case. If one drive lacks the write and the other two doubt it, the group goes on. Doubts whose records are gone have no upper end, so a stall would also follow each case in which the third has every write.

Seed 51 of `snapshots` found that a drive which misdirects writes could now lose both front superblocks, which lie near the seals, and pass for a foreign one. A seal found there now counts as damage.

## How often a group waits

As in [the first entry](bugs/last-write-rots-on-two.md#how-often-a-group-waits), with 600 seeds for each cell. The ignored test `how_often_a_group_waits` prints it.

| | Barriers | FUA |
|---|--:|--:|
| The hypervisor loses power too | 0 (was 67) | 0 (was 95) |
| The gateway survives | 0 (was 9) | 0 (was 13) |

No test drains a drive after a cut alone any more, and the simulator excuses a wait only beside a harmed drive.

## The cost

Two drive writes in turn in every commit, and one more block. These are 2,000 lone commits of one store with barriers, in virtual time: until the frame was durable, and until its seal was. Real drives, FUA and load were not measured.

| Barriers take | p50 | p99 |
|---|--:|--:|
| 1 to 12 µs | 39 to 72 µs | 50 to 94 µs |
| 0.5 to 4 ms | 2.3 to 4.6 ms | 4.0 to 7.7 ms |

Under load a seal shares the next batch's barrier. At the start of a burst, the frames behind its first wait for one more, because no seal has announced them.

## What no design can tell

Two drives that both lose the frame and its seal without a trace hold exactly what they would if the write had never come. Only waiting for the third after every cut would cover that.
