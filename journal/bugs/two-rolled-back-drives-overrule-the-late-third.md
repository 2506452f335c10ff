# Two drives that had gone back overruled the third

Promises B1, D2, D8 and D9. Separate model runs that tested the store and the copies found these.

**How it showed.** Two of three drives went back to images from since their last start, and the gateway lost power. They served 2,048 flushed blocks as older data, and went on when the intact third returned. The only command on offer erased the third.
A gateway that had been [reloaded, or had let the volume go](reloaded-gateway-forgets-its-receipts.md), noticed nothing either.

**The cause.** Nothing but a gateway's memory knew how far a group had got.

**The fix.** Managers keep [a mark of each group's progress](../marking-a-groups-progress.md), and no epoch begins below it. A group also stops when a member returns with a settled write that it lacks, and an operator can choose either history.
[An earlier fix](intact-copy-is-overwritten-by-two-images.md) had refused to stop on one copy's word, since only an accepted loss ended that. Now `--discard-newer` ends it too, and marks nothing as lost.

**Tests.** `gone_back::` has the stories with real processes. The planted bugs are `epoch-begins-below-the-mark`, `survivor-below-the-mark-is-offered`, `mark-outlasts-an-accepted-loss`, `write-that-all-voters-lost-goes-unnamed` and `group-serves-beside-newer-writes`.

**The cost.** About 20 bytes in a report for each group that a drive leads. Each manager rewrites a file every 2 s while anything is written, which we estimate at 0.8 MB for 38,400 groups. etcd and the commit path do nothing more.
Groups now wait where they served older data. Going back to the newer writes is an accepted loss, so blocks that were never written then read as errors.
