# A snapshot held half a write

Promise S1. This also ends `snapshot-holds-half-a-refused-write`.

## How it showed

A write that spans two objects goes to two groups.

1. One half had landed when the gateway was killed. A snapshot was taken before the guest sent the write again, and held that half for ever.
   The documents had been given an exception for this, which is now gone.
2. With no kill at all: a full drive refused one half of a vhost-user write, which was tried again each second. A snapshot was taken
   meanwhile, the write succeeded, and its halves lay on both sides of the snapshot.

## The cause

Only a request that was under way in a lane held its layer open. In both stories the write outlived its request.

## The fix

All of a write now goes to one layer, even if it takes a second process or several tries (`gateway/src/volume/writing.rs`).

- A write of several pieces is **staged** whole in shared memory before its first piece is sent, and the next process finishes it.
  That is safe for the same reason as [a client's resend](../resent-writes.md): nothing that overlaps it has started.
- A write that is half refused comes back with a **pin**. The vhost-user frontend keeps it and gives it with each retry. Over NBD the write
  simply fails, as it always has, and the pin is dropped.
- Designing the pin showed a trap. A neighbour that patches the same block meanwhile copies it to the new layer, where it would hide the
  retry: an acknowledged write would be lost. So a retry goes to every layer from the pinned one up.
- There was a third way to tear a write. A piece is retained block by block, so a kill in the middle of that, with a power cut of the
  storage, replayed only some of its blocks. A piece whose last block is missing is now left out.

## What we decided against

| Option | Why not |
|---|---|
| Note only that a write is open, and keep the snapshot pending until the guest sends it again | A guest that has died never does. |
| Keep a refused piece waiting in its stream | QEMU could not pause the guest until there was room, and 32 such pieces would hold up the trims that make room. |
| Put off the new layer while a write is half done | The refusal can come after the layer has changed. |

## What the review found

The first version had three bugs of its own. Each now has a test in `whole_writes.rs`.

- It sent only a retry's patches to the higher layers. A second client's patch could still hide a whole block of it.
- A staged write's pieces in its own layer could end before those above. The layer was then sealed, and after another kill the write could
  never be finished. It now pins its layer from the start.
- With a handover pending, a new process took itself to be at rest before it had started its staged writes, and panicked. The simulator found this too.

One burst of large writes also kept its shared memory for as long as the volume stayed busy.

## What was left

A pin did not outlive its process, and a host without shared memory staged nothing. Both were [mended later](restart-forgets-a-write-that-waits-for-space.md).

## The cost

Every write that is longer than one piece or crosses an object is copied and checksummed once more. Its volume's shared memory grows by the
writes in flight, and shrinks afterwards. The format of that memory is now 4. A retry takes space in every layer that is pending, on a drive that is short of it.

## Tests

`crates/core/gateway/tests/lane/whole_writes.rs`, which kills the gateway at every store, and
`vhost_user::a_snapshot_has_all_of_a_write_that_waits_for_space_or_none` on real processes. The planted bugs are `divided-write-not-staged`,
`half-retained-piece-replayed`, `staged-write-overtaken`, `vacated-with-a-write-half-done`, `rest-hidden-by-a-later-layer` and `vhost-drops-its-pin`.
