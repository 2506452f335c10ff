# A stuck clone blocked the forced detach of its parent

**How it showed.** With no group serving, a clone was asked for and failed. A forced detach of its parent then failed too, although that must work while no group serves.

**The cause.** A clone's intent is tied to those of its ancestors, and a part of a change cannot be cancelled. So none of it could be.

**The fix.** A forced detach or a delete cancels all the tied intents in one swap. Groups may have saved their entries already, so each gets a newer one: the ancestors are
saved as they are, and the clone as deleted.

**The cost.** A clone that is being made at that very moment is begun again with a new id, or fails if its parent has been deleted.

**Tests.** `intents::a_forced_detach_cancels_a_clone_that_is_stuck`, and the planted bug `cancelled-clone-stays-saved`.

**The review** lost etcd and the managers at 80 combinations of moments around the cancelling. Every rebuild succeeded and kept the parent. The clone, which nobody was told had been made, can come back.

**The script** was kept in 2 runs of 2.
