# A move left a group without a witness

**How it showed.** A separate model run reported it, and its script was lost. Reading found the cause again, so this may not be all that it saw.

**The cause.** During a move four copies are counted, and two share a rack. [An earlier fix](staggered-cut-in-a-move.md) made such a group want a witness when another rack goes dark.
But three other places still counted drives. If the group's standbys had gone dark too, its primary asked the managers for no others, they replaced none, and `status` said nothing.
Writes were then saved in two racks.

**The fix.** All three ask `GroupRecord::witnesses_wanted`.

**Test.** `a_drop_in_a_move_seeks_a_witness_if_it_leaves_two_racks` catches the planted bug `drop-in-a-move-seeks-no-witness`, which is the old rule. The managers' two places have no test with a move.

**The cost.** Such a drop waits for one more change of the record, as one outside a move does.
