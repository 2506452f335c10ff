# After an accepted loss, a clone whose flattening was once called off cannot be flattened

**Fixed since,** by [reconciling the groups with the map](../reconciling-after-a-loss.md). What follows was written while it was open.

Found by a testing model of [the fix for lost fences](accept-loss-forgets-fences.md). It breaks L12 and C10.

**How it showed.** A flattening was called off while one of three servers was out. The other two drives died, and `accept-loss` restarted
the groups from the third. The next flattening never ended, in 4 runs of 4. `status` said that it waited for the gateway, whose log blamed
a damaged block. It ended in two runs without the first flattening, and in one without the loss.

**The cause,** by reading. Calling a flattening off raises `least_shape` in the clone's fence, and a primary takes the next flattening's
copies only once its fence has got that far (`has_void_copy`). The old copy missed that layer task, and managers do not send it again.

**The way out.** Run `volume flatten --cancel`, which sends a new layer task, and flatten again. That worked in the one run that tried it.

**No fix has been tried,** for lack of time. Managers could repeat the layer task while a clone with a lost group is being flattened, as
`seal_again` does for a snapshot's readers.

**The test.** `known_bug_a_flattening_after_a_loss_waits_for_a_fence_that_was_lost` shows the managers' half: the group is never told again.
