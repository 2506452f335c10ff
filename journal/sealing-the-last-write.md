# Sealing the last write

A design with a model, `testing/model/src/seals.rs`. **It is not built.** It would end two ways in which a flushed block reads as older data, both found by a separate model run that tested the store:

- The last write before a cut rots on all three drives, and each takes it for a torn one.
- One drive loses it without a trace, it rots on a second, and the third starts late.

It would also end [the wait for a dead third drive](bug-last-write-rots-on-two.md#how-often-a-group-waits) that follows 11 to 16% of a busy group's cuts.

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
| Today | Older data | | Yes | |
| A. The next journal block is the seal, and doubts stay | Safe | Older data | Yes | Unchanged |
| B. The same, but a garbled end is never doubted | Not modelled | Older data | Not modelled | Must say who sealed |
| **C. Seals have places of their own** | Safe | Safe | No | New |

B is what [the first entry](bug-last-write-rots-on-two.md) seemed to promise, and it was our first guess. But two garbled blocks at the end of two journals wait safely today, and would then give older data.
In the ring, nothing tells a frame and its rotten seal from two frames that were torn together, or from one frame of two blocks. A seal in a block reserved behind each frame does not help, since a garbled frame does not say where it ends.

## How to build it

**A first.** It needs no format, and by the model it ends both finds. Every journal block already carries the durable point, and recovery already believes it.

- Each batch remembers the durable mark that its blocks carry. `Journal::durable_ticket` gives that of the last durable batch, or the cut of the last durable checkpoint.
- When a hurried change is durable and no batch is about to go, the trailer is written at once, and not after 100 ms. Under load the next batch is the seal, and costs nothing.
- The simulator's stories of doubts rot a saved last write and expect a wait. They must then damage its seal too.

**Then C,** behind the drive's format.

- A seal for frame *n* goes to slot *n* mod 8, so even a garbled seal says which frame it was for. At most seven frames may be unsealed. Recovery writes fillers over garbled slots, as it does in the ring.
- A seal repeats its frame's last piece, so that a rotten record can still be rebuilt. One that cannot is `Dropped::Unknown`, and must not outdate the drive. Rule 5 then has no block to mark, so that group stalls for an operator.
- Existing drives need eight blocks for the slots. The ring could give them up at a checkpoint that leaves it empty.
- A doubt must say whether its drive sealed. One from an older session keeps today's rule, in which one drive that lacks the write settles it. Rule 5 would turn its torn writes into errors.

## The cost

Two drive writes in turn in every commit. It has not been measured. A trial with the same two steps raised the p99 of a lone commit from 50 to 91 µs on a simulated datacentre drive, and from 4.0 to 7.6 ms on a consumer one.

## What no design can tell

Two drives that both lose the frame and its seal without a trace hold exactly what they would if the write had never come. Only waiting for the third after every cut would cover that.
