# A cancelled flattening dropped its copies on an old reading

A separate model run that tested [the earlier fix](cancelled-flattening-erases-the-last-copy.md) found it.

**How it showed.** One server was slow, so most of the parent's groups were read long before its own. Blocks then rotted in those, and the clone's good copies were dropped.

**The cause.** Managers remembered each group's verification for as long as the last took. The drop could also wait behind other merges for any time.

**The fix.** The check now guards the order itself. Each of the clone's groups is told to drop only within five seconds of a moment at which the groups that its copies came from counted as verified.
If one of those is damaged, that group keeps its copies, and `status` says so. The first reading of all parents stays, so that damage which is already there costs no copy at all.

That saved eight of the script's twelve blocks. The other four were in the slow group, and rotted after its verification had passed them. So a reading is now dated from its start.
One that took over ten seconds is made again, and then counts if it took at most twice as long. To demand ten seconds would never end for a large parent.

**The cost.** A parent that takes over ten seconds to read is read twice, with a pause of 12 s. No format changed.

**What is left.** Rot on three drives during the last reading itself, [as for every erasure](../verdicts-on-drives-and-copies.md).

**The tests** are `no_copies_are_dropped_on_a_reading_that_has_grown_old` and `a_reading_that_took_long_is_made_again…`. The planted bugs are `copies-are-dropped-on-an-old-reading` and `slow-reading-clears-a-drop`.
