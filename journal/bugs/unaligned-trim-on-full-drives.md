# An unaligned trim failed on full drives

Found by a separate model run that looked for stalls.

**How it showed.** Trims from sector 63 got `ENOSPC`.

**The cause.** The part of a block at each end is written as data, and was refused like any write.

**The fix.** While room is short, the primary looks at what such an end replaces, as it does for other trims. Over data in its own layer it may use the room that merges use, since it gives that back. Zeros over nothing are not written. Over a snapshot's data it takes a block for good, and is charged to the share for trims that free nothing.

**The test.** `unaligned_trims_work_on_full_drives`.

**The cost.** Two reads of the index for each end, on full drives only. An end that the gateway merges itself, as over a clone's parent, still arrives as a plain write and can be refused.

**What is left.** A separate model run that attacked this kept the drives at the brim, and up to 6 of 600 such trims were still refused. We have read two causes, and traced neither.

- An end that the primary had merged is sent again after a failover as a plain write, so the next primary does not know that it is a trim's. The gateway would have to say so, in a new field. In our last run all 4 refusals came in a round with a kill.
- The merges' room may be spent for a moment. Waiting for it could hold up the aligned trims behind for ever.
