# A founding that failed made every rebuild doubtful

**How it showed.** In 1 of 500 fresh seeds of the [plots against the map](../plots-against-the-map.md), a rebuild was refused with one drive of eight away. With `--accept-missing`, the map then had a stalled group that had never existed.

**The cause.** Groups are founded in batches, each by a swap of its own. The swap of group 1 failed and that of group 2 did not, and founding always went on from the highest number. A rebuild takes
such a hole for a group that lies wholly on the silent drives.

**The fix.** Founding fills the lowest unused number first, however many groups are wanted.

**What was rejected.** One swap for a whole batch. It would not fit in a transaction, and would not mend the holes that a rebuild itself can leave.

**The cost.** None. If etcd is lost in the seconds before a hole is filled, the rebuild still asks for every drive.

**Tests.** `founding::a_founding_that_fails_leaves_no_hole_for_a_rebuild_to_doubt`, and the planted bug `founding-leaves-a-hole`.
