# A survivor's rotten tail destroys the saved blocks beneath

**It is still open,** and `known_bug_a_survivors_rotten_tail_destroys_the_saved_blocks_beneath` in the simulator shows it.

**How it showed.** In seed 8100142 of `snapshots`, a block was lost although only one drive had been harmed. Four things must happen together.

1. A write reaches one copy only, and its hypervisor dies. It was never saved, and is never sent again.
2. That block rots on that copy.
3. The other two copies stay away for so long that the group goes on from this one. Its new member copies the marker of loss.
4. Another copy returns with the saved block that the write had replaced. It is made to match the group, so the marker overwrites it.

The block then reads as an error until it is rewritten, and `status` lists it. Nobody gets wrong data.

**The cause.** By going on, the survivor makes its last writes part of the history, and does not check that it can read them. The returning copy's block is older than the marker's write, so it may be stale.

**Why no small fix is sound.** None of these has been built.

| Option | Why not |
|---|---|
| Believe the returning copy, since its head shows that the write was not saved | The block may have rotted only after the group went on. A guest could then have read the new data, and would now get the old. The two markers are the same. |
| Give the marker the survivor's `settled` as its bound, as a successor does | `settled` lags. A block that was saved just after it could then not be proven, and an image from just before would prove a stale one. |
| Have the survivor wait until another copy returns | One bad block would stop every volume of the group. |

A fix needs a new kind of marker, which says that a write was already lost when the group went on with it. The store, the pulls and the model of proofs would all have to know it.
