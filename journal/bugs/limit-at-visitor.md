# A visitor's reads ignored the volume's limit, and the owner's guest paid

A testing model of the clients found it.

**How it showed.** Under a limit of 1 MiB/s, a reader on another host got 117 MiB/s. The guest at the owner then waited 32 s for one write. That broke promise T7.

**The cause.** The owner charged relayed reads to the volume's throttle, but only its own clients waited for that.

**The fix.** The owner leaves a visitor's read unanswered until the visitors' last one has been paid for, and the visitor asks again, as it does when the owner is busy. So
visitors put the volume at most one read of 256 KiB into debt. Flushes are free, as before.

**What would not do.** If a visitor had to find the throttle open, a busy guest at the owner would starve it, since that guest is woken at the very moment.

**Tests.** `a_visitor_and_a_guest_share_the_volumes_limit` catches the planted bug `visitor-ignores-the-limit`.

**The cost.** A read that meets the limit is asked again after 50 to 500 ms. So while a guest at the owner uses up a high limit, a visitor gets little of it.

**The review.** A second testing model attacked the fix, and six migrations of a Linux guest under limits held. But the cost is higher than the "less than half" that we had written here. Beside a busy guest, a visitor
got only 4% of the limit at a queue depth of 1, and 7 to 13% at a depth of 32.
