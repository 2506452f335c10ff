# A backup panicked when its gateway was reloaded

**Found.** A separate model run that tested the cluster under faults found it, in 12 of 42 runs.

**Cause.** That of [the hole](resumed-backup-has-a-hole.md): it went on using a connection that had failed.

**Fix.** The same.

**Test.** `a_read_that_fails_once_leaves_no_hole` counts the reads.

**Cost.** Nothing more.
