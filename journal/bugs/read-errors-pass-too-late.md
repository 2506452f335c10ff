# A drive whose read errors pass is erased with the last copy

**How it showed.** By reading, and then in the simulator. Some blocks have rotted on all three copies. A drive that was let go returns with them, but cannot read them for half a minute. It counts as asked, passes
[the gate](let-go-drive-erases-the-last-copy.md) and is erased within a second. All 80 blocks of the test are lost, and none is without those errors.

A single failed read does not do this, since the store tries each block three times. But those attempts follow at once upon each other.

**The cause.** Nothing tells a read error that will pass from one that will not.

**What we tried.**

| Attempt | How it failed |
|---|---|
| A drive that has data for the block and cannot read it gives a repair no answer, and so stays needed | It caught up, was counted, and was then removed as the surplus fourth copy. The same 80 blocks were lost. |
| Besides, the gate keeps any running copy that has damage while its group has too | That saved all 80. But where the errors never pass, no move or rebuild of that group ever ends, and the cluster does not become healthy. That breaks promise L9, and 6 of 40 seeds of `erasures` failed. |

A limit on that wait would only move the loss to errors that last longer. A real fix needs an operator's word that the block is given up, and a status that asks for it.

**The fix** is that. Copies already reported which drives had failed to read a lost block, for the sake of merges. The gate now keeps those drives, and so does a relieved witness itself. A first draft let a drain give the block up, but
a drain is routine, and promises to lose nothing. So the drain finishes its new copy, and `remove` then asks for `--give-up-blocks`. Promise L9 was reworded. A move that waits in this way would also have held up the founding of groups and
the balancing of primaries everywhere, which wait until nothing moves, so they overlook it.

**Tests.** `a_drive_whose_read_errors_pass_is_not_erased_with_the_last_copy` and `a_drive_whose_reads_fail_is_given_up_by_its_removal_and_not_by_a_drain`. The planted bugs are `failed-reader-is-erased` and `witness-erases-what-it-failed-to-read`.

Merges and flattenings [had the same fault](merge-makes-read-errors-final.md). They can wait, so they do.
