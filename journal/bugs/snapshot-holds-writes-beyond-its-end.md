# A snapshot held writes beyond its end

Promises S1 and S5. A separate model run that checked a record of requests found it.

**How it showed.** A joint snapshot was given up, and one of its volumes was grown and written. A rollback to a snapshot from before the growth showed those writes.

**The cause.** The gateway went on writing into the joint snapshot's layer for ten seconds, waiting for the other volume. The managers allow a resize as soon as that snapshot is deleted.

**The fix.** The wait ends with the first grant that does not name the snapshot, before its size is obeyed. It costs nothing.

**The test** is `a_joint_snapshot_that_is_given_up_takes_no_more_writes`, and the planted bug `abandoned-joint-snapshot-takes-writes`.
