# Guesses about a drive that has not yet spoken

A separate model run found these by reading, and reproduced the first on real processes.

| What happened | The cause | The fix |
|---|---|---|
| One hung drive anywhere kept `trust-survivor` and `accept-loss` from every group for ten minutes, while `status` advised them. | An opening slot could have had any drive, since drives could move unannounced. | A drive now [moves only by adoption](../whose-drive-it-is.md), and a server reports its id as soon as the superblock is read. So only a slot of the drive's own server counts, or one that names it. |
| One refused group stopped the whole batch, in three ways. In a fourth, the others were trusted and the command printed only an error. | Each refusal returned from the loop. | Each group is judged alone. The refusal comes last, and says how many went on and which did not. |
| A late drive that was missing from its server's list counted as replaced if a neighbour took its name, and the blocks that only it had were given up. | Its absence was inferred from the slots. | Only `remove` gives a drive up. The inference is gone, and the count of shards in each report with it. |
| A server that kept crashing before it enrolled was awaited without end. | The wait began anew whenever the slot's drive became known or unknown. | It goes by the slot alone. |

**The cost.** If a swapped drive may have the last copy of a block, it must now be drained or removed by command, as a dead one always had to be. `status` says so. Its copies are still rebuilt at once.
An adopted drive that hangs before its superblock has been read is not waited for. If it has newer writes when it does open, they are left alone, as any overruled drive's are.

`accept-loss` still refuses its whole batch if any group has not lost its history. It shows what will be lost first, and that must be what happens.

**The tests** are in `openings::`, `loss::a_group_that_is_refused…` and `erasure::an_old_copy_is_not_given_up_because_another…`. Two replace tests of the old rules: one demanded a wait for an unknown slot on any server, and one that a replaced drive be given up unasked.
