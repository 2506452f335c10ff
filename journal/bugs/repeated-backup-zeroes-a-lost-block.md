# A repeated backup turned a lost block into zeros

**Found.** A separate model run that tested the cluster under faults found it. A backup failed with `EIO`. Its repeat succeeded, with zeros for that block and 831 sound ones.

**Cause.** That of [the hole](resumed-backup-has-a-hole.md).

**Fix.** The same.

**Test.** `each_read_of_the_source_fails_in_turn`.

**Cost.** Nothing more.
