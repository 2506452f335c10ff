# The flush storm did not build up on a busy machine

This was a bug of the test `disasters::a_cut_in_a_flush_storm`.

**How it showed.** "4000 flushes were never in flight at once", on a very busy machine.

**The cause.** Flushes piled up behind a delay on the drives. Guests that are short of CPU cannot send 4,000 within it, and doubling
the delay only moved the race.

**The fix.** While fewer than 4,000 are in flight, the drives complete nothing. They are then released, and the power is cut as the first flush returns.
The count and the cut are as before, which [a reviewing model checked](../review.md#changes-to-tests-that-came-with-the-owners-mark).
It passed with a load average of 100 on 32 cores.

**That was not enough.** At a load average of 200 it failed again, with 53 flushes in flight. The drives had been stopped while the guests' queues were
still full of the earlier load's reads and writes, so no flush could be sent. Now they are stopped only while the guests have room for the 4,000.
