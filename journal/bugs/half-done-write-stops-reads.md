# A killed gateway's write stopped reads on full drives

Found by a separate model run that looked for stalls.

**How it showed.** A gateway was killed during a 16 MiB write over NBD that the drives would have refused. Reads and trims of that range, and a purge, then waited for room.

**The cause.** The next gateway insisted on finishing every staged write. It did not know that this one's client would have been told `ENOSPC`.

**The fix.** A staged write records that it may fail, and the next gateway gives it the one try that it was having. The mark is a new value of a byte that releases 1 and 2 only compare with zero, so the format keeps its version.

The report advised giving up any such write unless a snapshot waits for it. But a vhost-user guest is never told that its write failed, so a later snapshot would hold half of it.

**The test.** `a_kill_does_not_make_a_write_that_may_fail_wait_for_room`.

**The cost.** None. A vhost-user guest's half-done write still holds its own bytes once the volume's share of the reserve is spent: `known_bug_a_half_done_write_of_a_paused_guest`.
