# A group that was moving a copy named no witness

**How it showed.** The outside check cut the racks one by one, and one server did not return. In 1 round of 9 a group then needed `trust-survivor`, which one lost server
must never cost. Its story `staggered-cut-in-a-move` showed it every time.

**The cause.** During a move four copies are counted, and two may share a rack or a server. When another rack went dark, three were still counted, so no witness was named.
Writes were then saved on two servers.

**The fix.** Witnesses are wanted by racks, and not by drives: one for each rack that the counted copies are short of three. The base of their deltas stands still, and a relieved
witness keeps its writes, by the same rule.

**Test.** `three_counted_copies_in_two_racks_need_a_witness` catches the planted bug `witnesses-are-counted-by-drives`.

**The cost.** Such a group writes to four drives until the copy returns, and its merges wait.

**The original story** passed in 1 run of 1.
