# A sparse copy was begun and given up for ever

**How it showed.** Found in review. A copy seemed to fit on a drive, filled it, was given up, and seemed to fit again. Its group stayed on two copies.

**The cause.** Managers planned by data blocks, but a store also keeps room for its index. Scattered blocks add little to that: a drive of them is full at 99% of its capacity.
Trims over a snapshot add much more, since each leaves a marker and no data. With 40 markers for each block, a drive was full at 45%.

**The fix.** A copy reports the room that it takes, index included (`Store::room_taken_by`). The store already knew each volume's number of entries. A drive's room for
copies is reckoned from the sum of those sizes, if that is more than its data. Managers plan up to 90%, and a server stops at about 98% by this measure, which covers the
estimate's error: on full drives of six kinds of data, it was between 100% and 102% of the capacity.

**What was weighed.** Managers could remember where a copy had not fitted. But a drive that runs short because of the copy looks just like one that runs short because of guests, and
the second must be tried again. Any rule for forgetting either brought the loop back or left a group on two copies beside free room.

**Tests.** `the_room_that_a_group_takes_foretells_a_full_drive_however_sparse_it_is` fills real stores, and catches the planted bug `index-takes-no-room`.
`a_sparse_copy_is_begun_only_where_it_fits` is for the managers, and catches `room-is-judged-by-data`. They replace the test that first showed the bug. Its stand-in servers called
a drive full as soon as it had the copy, while reporting that it was a tenth used, which a server no longer does.

**The review** judged the new tests as strict as the old one. The fuzzer found that sizes from a lying server overflowed their sum, which now saturates.

**The cost.** Sparse groups weigh more, so rebuilds of them stop sooner, and the balancer evens out room instead of data.

## A group with far larger entries

**How it showed.** Each entry was taken to be as large as its drive's average. A group that took a fifth of a drive for large markers, beside one with small ones, was taken for smaller than it was, so the loop could come back.

**The fix.** A volume's row counts the bytes of its entries, in place of their number. We had thought that hard, because an entry's size depends on its neighbour. But rows are kept by adding each node that is made and subtracting each that is replaced,
and a node knows its bytes. Only how full the leaves are is still the drive's average, and that matters only for leaves that are under half full.

**Tests.** `a_group_with_far_larger_entries_than_its_neighbours_is_not_taken_for_smaller` is the known bug's test, unchanged, and catches `markers-are-all-one-size`. The audit in every torture test compares each row with the tree.

**The cost.** Drive format 10, in which a row is as large as it was. A checkpoint measures the entries of each node that holds several volumes once more. We have not timed that.

**The review**, by reading, looked for a way in which a row could drift from the tree, and found none.
