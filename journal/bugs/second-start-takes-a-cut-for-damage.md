# A second start took an old cut for damage

**How it showed.** A separate model run cut the power under release 2, and started a later release twice before the groups had met. Some then needed `trust-survivor`.

**The cause.** Release 2 wrote no seals, so a cut alone explains what a recovery drops from its journal, and a group may go on without that. With seals only damage explains it,
and the group waits. A copy's doubt is stored, but `Store::was_sealed` described only the last session. After one more start that was a sealing one.

**The fix.** The superblock says that no recovery has dropped anything since the last session without seals. The first new drop clears that.

| Where to keep it | Why not |
|---|---|
| A field beside the doubt | It could be written only once release 4 is active, and these starts come before that. |
| A row of the drive's metadata | Release 3 would leave it standing after real damage. And a start that never enrols writes no row. |
| Another mark in the session's id | Release 3 would take that session for one without seals, and weaken its doubts. |
| **The superblock's last byte** | Chosen. Release 3 ignores it and writes 0, which is the side that waits. |

A drive that release 3 opened first has no such byte, so its groups can still wait in this way.

**Test.** `what_an_unsealed_session_lost_never_passes_for_damage_and_a_later_loss_does` catches the planted bugs `second-start-takes-a-cut-for-damage`, which is the old rule, and `upgraded-drive-takes-damage-for-a-cut`.

**The cost.** None.
