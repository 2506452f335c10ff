# A cancelled flattening dropped its copies on an old reading

A separate model run that tested [the earlier fix](bug-cancelled-flattening-erases-the-last-copy.md) found it.

**How it showed.** One server was slow, so most of the parent's groups were read long before its own. Blocks then rotted in those, and the clone's good copies were dropped.

**The cause.** Managers remembered each group's verification for as long as the last took. The drop could also wait behind other merges for any time.

**The fix.** The check now guards the order itself. Each of the clone's groups is told to drop only within five seconds of a moment at which the groups that its copies came from counted as verified.
If one of those is damaged, that group keeps its copies, and `status` says so. The first reading of all parents stays, so that damage which is already there costs no copy at all.

To demand that all the parents' groups count at once would never end for large ones, which a drive reads in turn. A group that draws on several has the same trouble, as in a clone of a clone.
So if their readings do not count at once they are all repeated, and may then lie twice as far apart as they did.

**The cost.** A parent that takes over ten seconds to read is read twice. That was not timed. No format changed.

**What is left.** Rot on three drives during a verification itself, as for every erasure, or within that wider span.

**The test** is `no_copies_are_dropped_on_a_reading_that_has_grown_old`, and the planted bug `copies-are-dropped-on-an-old-reading`.
