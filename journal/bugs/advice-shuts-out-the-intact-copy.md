# `status` advised a `trust-survivor` that shut out the only intact copy

Found by a separate model run, on real processes. It takes a cut, damage on two drives, a late third, and an operator who follows `status`.

**How it showed.** The last saved write rotted on one drive, and with its seal on a second. `status` called it "damaged on every copy", did not name the third drive,
and advised `trust-survivor`. The group then dropped the third, found the damage again, and waited for a drive that it had itself set aside. If the second drive
had lost the write without a trace, the same advice gave older data at once.

**The cause.** Five places stalled with `NewestIsDamaged`, which is what offers a survivor. Two of them first looked for drives that the damaged writes had waited for, and three did not.

**A second form** turned up while writing the test. A lone voter whose own last write had rotted with its seal stalled for too few votes. `status` said that trusting it loses nothing,
and the block then read as older data, although both other drives were only late.

**The fix** is one rule, `first_await_the_missing`, which every such stall passes through. While a drive that the damaged writes waited for is neither heard nor given up, the stall is `TailInDoubt`.
That names the drive and offers no survivor. After that, a lone voter with rotted writes gets the warning about older data, and not the promise that nothing is lost.

| Option | Why not |
|---|---|
| Only name the drive in the advice | `trust-survivor --all` for another group's sake would still give older data. |
| Judge it in the managers | They know which drives are up, but not which drives answered the group, or which writes are damaged. |
| Take a set-aside drive back while the group waits for it | It ends the hang, but not the older data. And a manager cannot be sure that the group has not served meanwhile. |

A primary of release 3 can still lead a group into that wait. `status` now gives the command that makes the drive usable again, where it used to advise checking the network.

**The tests.** `no_survivor_is_trusted_while_the_intact_copy_is_only_late`, `nor_is_a_lone_one_whose_last_write_has_rotted_with_its_seal` and
`status_says_how_to_use_a_copy_that_is_both_awaited_and_left_alone`, each with a planted bug.

**The cost.** If the third drive is really dead, the operator needs two commands: `drain --give-up-blocks` or a new drive in its slot, and then `trust-survivor`.
What then happens to the rotted write is [still open](sealed-doubts-are-given-up.md#what-is-left).

## What is left

Another model run tried the fix on real processes, in 36 runs with various damage and orders of return, six of them with a witness. Wherever an intact copy returned, the block read as saved.

But when that copy returned, the group could go on waiting until it next read the damage, for up to 14 s. No drive was missing then, so the stall was `NewestIsDamaged`, and `status` said that the write was damaged on every copy.
By our reading, the attempt keeps what it had found damaged before the drive answered. Following that advice lost nothing in 13 runs, in one of which the third drive was killed again first.
The group now [reads again as soon as a missing drive answers](write-before-the-last-is-not-repaired.md).

`accept-loss` refuses a group that waits for a dead third drive, and says that it "may yet start by itself". The command that `status` names, `drain --give-up-blocks`, works.
