# An intact copy was overwritten by two old images

**How it showed.** By reading. Two of a group's drives go back in time together, and serve while the third is off. The third returns before any gateway has shown
[its receipt](group-forgets-that-it-is-behind.md), catches up, and loses the only copy of the saved writes.

**The cause.** A copy exposes old images only during peering. One that joins a serving group was made the same as its source, whatever it knew to be settled.

**The fix.** A joiner that knows of a settled write which its source's history lacks declines, and reports that it is left alone. A manager names it in the record, as
[after an operator's decision](overruled-drive-is-overwritten.md), so it is kept and reported until `accept-loss --discard-newer`.

**What would not do.** Marking the group as behind on that copy's word stops it until a loss is accepted, which makes all its data read as errors. One wrong word must not cost that much.

**Tests.** `a_copy_is_not_overwritten_by_a_history_that_lacks_a_write_which_it_knows_to_be_saved` and `a_copy_that_finds_its_group_behind_is_named_before_it_is_rebuilt_elsewhere`
catch the planted bugs `intact-copy-is-overwritten` and `intact-copy-is-not-named`.

**The cost.** None.

**What is left.** The copy must still be a member. It no longer has to return [within four epochs](old-receipt-proves-nothing.md). Guests go on reading the old data meanwhile.
