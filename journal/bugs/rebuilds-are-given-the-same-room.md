# Rebuilds were given more room than a drive had

**How it showed.** In the managers' tests, a rack was lost and the rebuild took a drive to 102%. A real server would have paused those copies half made,
so they would have taken room and protected nothing.

**The causes.** There were two.

- Each rebuild was guarded only by its own group's record. Two managers that had heard of different groups each planned for the same free room, and both plans took effect.
- A copy stopped reserving room once the map counted it, although its drive's last report might not show it yet.

**The fix.** Every upkeep that adds a member now goes in one swap with the counter that moves already used (`give_out_room` in `manager/upkeep.rs`). So each plan
that takes effect was made from a map that shows all earlier ones. And a copy reserves what its drive's report lacks of it, until that report says
that the copy knew it was counted. Rebuilds and the balancer now share that one calculation (`room_for_copies`); the balancer had the second fault too.

**Tests.** `two_managers_do_not_give_the_same_room_to_different_rebuilds` and `a_copy_that_is_made_between_two_reports_keeps_its_room` catch the planted
bugs `rebuilds-share-their-room` and `counted-copy-frees-its-room`.

**The cost.** Rebuilds begin 100 to a swap, one swap at a time, where a batch had 480. A change to any of the hundred groups fails the swap, and it is
planned again within 100 ms.

**The review** asked whether one group whose record kept changing could fail that swap every time, and so hold up all rebuilds. It could. A group that has changed since the last plan now goes after the
others, in a swap of its own. `a_group_that_keeps_changing_holds_up_no_other_rebuild` catches the planted bug `restless-group-stops-rebuilds`. That change was reviewed by reading only.

**What it brought to light.** The counter also seeds the balancer's choices, and with the new ones `groups_that_lose_a_drive_between_two_copysets…` settled with 112 copysets
where 110 are allowed. The two that were chosen to be dissolved each held one group so large that it would have overfilled any other copyset, so nothing was ever dissolved.
Such a copyset is now passed over for the next smallest. That test met such groups only by chance, and later missed the planted bug `stuck-copysets-are-dissolved`.
`copysets_that_cannot_be_emptied_are_passed_over` makes them, and catches it.
