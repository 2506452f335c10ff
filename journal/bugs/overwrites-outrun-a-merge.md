# Overwrites that outrun a merge are refused

This is still open (`known_bug_overwrites_that_outrun_a_merge_are_refused_for_a_while`). It is the remainder of [a volume that once had a snapshot never gave its space back](trim-refused-on-full-drive.md).

**How it shows.** A snapshot is taken and deleted, and the guest rewrites its volume. It gets ENOSPC with its drives well short of 85% full of guests' data, until the managers have merged its layers. Nothing is lost, and writes resume by themselves.

**The cause.** Each overwrite goes to the upper layer, and the block beneath keeps its room. Only a merge frees that, and a merge gives way to guests.

## A fix that was undone

Once a drive of its group lacked headroom, the primary looked up which layer each block of a write lay in, and wrote it there, unless a snapshot read that layer. A merge and such a write never had the same object
in hand. Overwrites then took no more room. It passed its scripted tests, a test with real processes, and 400 seeds of `snapshots`, in half of which every primary did so whatever room it had.

**A reviewing model showed that it lost saved writes.**

1. A merge copies an object down. One copy goes dark before it has removed the upper one.
2. The group goes on with a witness. The guest overwrites a block of that object, and the write goes to the lower layer.
3. Both counted copies are lost. The old copy takes the witness's delta, which has the write but no removal. Its old upper block now hides the new one, and the guest reads old data.

So **recovery relies on a later write never lying beneath an earlier one**. That is why a copy may miss the removal of an object that has been merged.

It could have been allowed only while three copies are counted and every removal is durable on all of them. We believe that this closes the story above, but we had believed the first version too, and the simulator had not
found its fault. The old bug only delays writes, so we took the fix out. It also did nothing for the known bug's own test, whose managers die before anybody else has heard of the delete.

| Another option | Why not |
|---|---|
| Make the write wait for the merge | A layer is merged only when its writes have ended, so they would wait for each other. Neighbours would still be refused. |
| Follow each write with a trim of the block beneath | A copy that has caught up half way could have the trim without the write. If an operator went on from it, the guest would read zeros that it never wrote. |
| Merge upwards, so that only one layer is left | It would copy the whole volume after every backup. |
