# A flattening forfeited the absent copy

A separate model run that tested the core's fixes found it.

**How it showed.** One of three drives was off while a clone was flattened and its parent purged. Eight blocks then rotted on the other two. The third returned with them intact, and erased them.

**The cause.** A flattening gives saved blocks a new place, as a merge does. The new place had two drives, and the old one three.

**The fix.** The clone's primary refuses a flattening's copies unless three drives take them or the group may merge (`GroupRecord::may_flatten`). The gateway tries again each second, and `status` names the wait.

| Not taken | Why |
|---|---|
| Keep the parent until three drives have the copies | That was tried first. The clone no longer reads the parent by then, so its rotten copies stay errors. |
| Wait whenever a merge would | A witness is a third drive, and a large fleet always has some. |
| Withhold the grant | Managers would have to rewrite a volume's record at each failover of its groups, and would be late. |

**The cost.** With a copy out and no witness, a flattening waits until that copy is back, rebuilt or drained. No format changed.

**What is left.** The two objects that are being copied as the third drive goes can end up on two drives, like any write.

**The tests** are `a_flattening_waits_for_an_absent_copy_that_has_no_witness` and `a_flattening_that_waits_for_an_absent_copy_is_named…`. The planted bug is `flattening-goes-on-with-two-drives`.
