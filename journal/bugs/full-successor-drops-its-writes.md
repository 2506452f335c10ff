# A successor that was short of room gave up its own last writes

**How it showed.** A reviewing model found it by reading two changes together, and a unit test then showed it. No real cluster has.

**The cause.** An old copy that succeeds two dead copies may have been a witness itself, and be ahead of the standby whose delta it takes.
It [must keep those writes](staggered-cut-two-dead-drives-lose-group.md), because they were saved if the standby is an old image.
A sync that [has run out of room](away-during-a-merge.md) goes on only with the blocks in which it holds data. It chose *all* of those,
including the ones that it had just decided to keep. The delta's older blocks then replaced them, and a guest would have read old data.

**The fix.** Running out of room only narrows what a pull asks for. It costs nothing.

**Test.** `a_successor_that_is_short_of_room_still_keeps_the_writes_that_the_delta_lacks` catches the planted bug `full-successor-drops-its-writes`.
