# A drive whose read errors pass is erased with the last copy

This is still open (`known_bug_a_drive_whose_read_errors_pass…`).

**How it showed.** By reading, and then in the simulator. Some blocks have rotted on all three copies. A drive that was let go returns with them, but cannot read them for half a minute. It counts as asked, passes
[the gate](bug-let-go-drive-erases-the-last-copy.md) and is erased within a second. All 80 blocks of the test are lost, and none is without those errors.

A single failed read does not do this, since the store tries each block three times. But those attempts follow at once upon each other.

**The cause.** Nothing tells a read error that will pass from one that will not.

**What we tried.**

| Attempt | How it failed |
|---|---|
| A drive that has data for the block and cannot read it gives a repair no answer, and so stays needed | It caught up, was counted, and was then removed as the surplus fourth copy. The same 80 blocks were lost. |
| Besides, the gate keeps any running copy that has damage while its group has too | That saved all 80. But where the errors never pass, no move or rebuild of that group ever ends, and the cluster does not become healthy. That breaks promise L9, and 6 of 40 seeds of `erasures` failed. |

A limit on that wait would only move the loss to errors that last longer. A real fix needs an operator's word that the block is given up, and a status that asks for it.

Merges and flattenings [had the same fault](bug-merge-makes-read-errors-final.md). They can wait, so they do.
