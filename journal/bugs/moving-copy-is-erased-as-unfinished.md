# A whole copy was erased as an unfinished one

Reproduction: `moving-copy-is-erased-as-unfinished`.

**How it showed.** A drive that was 93% full was being drained. It was off for a few seconds, while its groups went on from one copy.
When it returned, its copies were erased. One dead drive then lost those groups.

**The cause.** A new copy on a drive that is short of room is given up. The manager knew a new copy by its place in the list of members,
and a move puts its *source* in that place. Once an outage had ended the move, nothing told the two apart.

**The fix.** Each member records whether it was ever counted. Such a copy is never given up for lack of room, and is surplus only when
three others are counted, which an assertion checks. If it has no room to catch up, another is built beside it, wherever it stands in the list. And a group with one whole
copy gives up no member for lack of room.

**What was not enough.** Looking for the member among the past terms. The record keeps only six.

**Tests.** `a_copy_that_was_whole_is_never_given_up_as_unfinished` catches the planted bug `whole-copy-taken-for-unfinished`. So does the simulator's `an_old_copy_is_not_erased_for_lack_of_room`, in which the group is then lost.

**The cost.** One more field in the record: the map's format is 8, the copies' metadata 5, and the wire protocol 13. A drive over 95% full
keeps an unfinished copy for as long as its group has only one whole one, so its guests may be refused sooner.

**The original script** said kept in 1 run of 1.
