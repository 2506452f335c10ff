# A returning copy grew before it freed

Reproductions: `away-during-a-merge`, `away-during-a-trim`.

**How it showed.** A server was away while a snapshot was deleted, or while one guest trimmed and another wrote. The cluster was never
more than 79% full. The returning copy filled its drive to 92% and paused for ever. When another rack then failed, guests got ENOSPC.

**The cause.** A sync walks objects in the order of their keys, and looks for pruned ones last. A pull that would grow waited for room,
so the trims and prunes behind it, which would have made that room, were never reached.

**The fix.** A pull that finds no room applies only what frees data, and is set aside. From then on the sync asks only about blocks in
which it holds data. At the end it walks again from the start, and only this second walk waits. It keeps no list of what it set aside, so its
memory stays bounded. It holds for every kind of sync, and also when guests wait for it.

**What was not enough.** Looking for pruned objects first mends the merge, and not the trim. It would also drop an old copy's blocks
before their replacements arrive, even where there is room for both.

**Tests.** `a_copy_that_missed_a_merge_frees_before_it_waits_for_room` and `a_copy_that_missed_a_trim_frees_before_it_waits_for_room`
catch the planted bugs `sync-waits-before-it-frees` and `sync-forgets-what-it-set-aside`.

**The cost.** A sync that runs short of room compares its objects twice.

**The original scripts** each said kept in 2 runs of 2.
