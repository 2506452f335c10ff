# `status` did not name the clones that read a lost block

A separate model run that tested the core's fixes found it. A clone got `EIO`, while `status` and `scrub` named only its parent, and their advice did nothing for it.

**The cause.** A loss was listed under the volume that stores the block, and not under those that read it.

**The fix.** The parent's clones are named too, with the advice to read there first, and are listed in `lost_blocks`.

**The cost.** Managers know neither the block's layer nor what a clone has overwritten, so they can name a clone that reads well. The metric of lost blocks counts those entries too.

**The test** is `a_lost_block_names_the_clones_that_may_read_it`.
