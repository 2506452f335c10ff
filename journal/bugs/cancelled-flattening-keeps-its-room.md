# A flattening that was called off kept its room

**How it showed.** A flattening did not fit, and paused with its drives 92% full. It was called off, and they stayed so until the clone was deleted.

**The cause.** Nothing removed what it had copied into the clone's layer 0.

**The fix.** Managers have every group drop that layer, as they do with layers that nobody reads. Whoever then misses a block there finds the same one in the parents. This is the only layer that is ever
filled again after a drop, so three things keep an old flattening apart from the next.

- No flattening copies anything until all groups have finished the drop. The managers then end the clone's permits, in a new shape.
- A group takes new copies only once its fence has that shape, and from then on a late order to drop is void.
- Receipts name that shape, so those for dropped copies prove nothing, whether the gateway is honest or not.

If a parent has lost blocks, or is not being served, the copies may be all that is left of it. They are then kept, `status` says so, and a second `--cancel` drops them.

**Tests.** `a_flattening_that_is_called_off_gives_its_room_back` uses real processes. Its namesake in `testing/fuzz` holds messages back, and catches the planted bugs `cancelled-copies-stay`, `late-drop-takes-new-copies`,
`copies-pass-the-fence` and `dropped-copies-count`. `receipts_for_copies_that_have_been_dropped_prove_nothing` catches `old-receipts-free-the-parents`. The simulator's operator now calls half of its flattenings off, and
mostly begins them again.

**The review**, by reading, looked for a late drop or an old receipt that could harm a second flattening, and found none. The reviewing model also called off 94 flattenings of 19 clones on real processes, among writes, trims,
snapshots and kills. Once they were flattened and their parent deleted, every byte was right.

**The cost.** New fields in the map, permits and receipts. A flattening that has been called off starts from the beginning. The drop waits while a group has a witness, as merges do, and the next flattening with it.
The parents are judged only when the command is given, so one that is lost during the drop is not saved by what had been copied.
