# The gateway panicked when a flattening clone migrated

Reproduction: `gateway-panics-migrating-a-flattening-clone.patch`.

**How it showed.** A handover was asked for just after a snapshot of the clone's parent had been deleted, and the lane asserted that it
"would yield with work in hand".

**The cause.** A flattening's read of its parent is no request, so the volume counted as at rest. The read's answer then began a request.

**The fix.** A volume is not at rest while any of its objects is being copied.

**Tests.** `layers::a_flattening_clone_is_handed_over_only_once_its_reads_of_the_parent_have_ended` tells the reproduction's story, and catches
`yielded-while-copying`.

**The cost.** Such a handover also waits for up to two reads of the parent, and so for the parent's groups if they are stalled.
