# A resize passed a project's first quota

Found by a separate model run that tested the commands.

**How it showed.** A resize was held up in a frozen manager. The project got its first quota, and filled it. The resize then landed too.

**The cause.** A swap compared only what it wrote. For the same reason, an attach and the removal of its gateway could both succeed.

**The fix.** `mirror/premises.rs` works out from each change of a volume which project and gateways it rests on, and every edit gets those guards. Having lookups return their guards was rejected, since a caller could still drop one.
A gateway's removal looks again once it has landed, and takes itself back if an attach came first. A tally for each gateway would have put all its attaches in single file.

**The cost.** One more comparison in such swaps, and one more decoding of each volume that is changed. Not measured.

**Tests.** `answers::a_resize_that_was_planned_before_a_first_quota_is_judged_again` and `answers::of_an_attach_and_the_removal_of_its_gateway_only_one_succeeds`.
