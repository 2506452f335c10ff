# Block status with many bitmaps made a gateway take gigabytes

A testing model of the clients found it.

**How it showed.** One connection to a snapshot selected 30 dirty bitmaps, and sent 1,024 block-status requests over 32 MiB in which every other block had changed.
The gateway grew from 18 MiB to 3.4 GiB, and with one bitmap to 590 MiB. That broke promises L12 and T4.

**The cause.** A connection was charged nothing for block status until the reply was complete. Until then each request kept a list for every context.

**The fix.** It is charged on arrival for the worst case: 64 bytes for each block, and 16 more in each context. So the limits on connections hold for it
as they do for reads. The same requests now take the whole process to about 175 MiB at its peak, with one bitmap or with 30.

**Tests.** `block_status_is_charged_for_the_answers_that_it_may_get` catches the planted bug `block-status-is-free`.

**The cost.** A connection has about 100 of the largest requests under way, where it had 1,024, and fewer with several contexts. One request may still overshoot the
limit. With all of 1,000 bitmaps selected, that one is 126 MiB.

## The review

A second testing model attacked the fix. Backups with 200 bitmaps held, with a peak of 61 MiB.

**It found a hole.** A client sent 100 requests, hung up, and connected again, taking turns among eight snapshots. The gateway passed 2,500 MiB in 3 runs of 3. Hanging up refunds the connection's charge, while the lane goes on with the requests.
The lane charged 34 KiB for one that held 512 KiB.

**The fix.** The lane too charges block status for each block. `block_status_counts_towards_a_volumes_memory` catches the planted bug `lane-undercharges-block-status`.
The same client now takes the gateway to about 345 MiB, which is near what reads do (311 MiB), and with one snapshot to 70 MiB.

**The cost.** A volume has about 60 of the largest requests under way, and two can wait behind a write.
