# Over vhost-user, a read overtook a write that waited for space

Promise G5. A separate model run that checked a record of requests found it.

**The cause.** Only writes were held behind a write that had found no space.

**The fix.** The device holds the reads that overlap it too, and the lane hands back those that were parked behind it. Other reads go on. Each read now has an entry in a table, which was not timed.

**The test** is `only_the_reads_that_overlap_it_wait_for_a_write_that_waits_for_space`.
