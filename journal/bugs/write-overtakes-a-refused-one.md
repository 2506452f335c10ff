# A write overtook a refused one

It came with [the fix for half-done writes](restart-forgets-a-write-that-waits-for-space.md). The suite's simulator found it, in seed 10178 of `full`.

**How it showed.** A write got `ENOSPC`, and a later one that overlapped it succeeded. QEMU tries the first again, which then lands on top of the second.

**The cause.** Writes that wait behind a refused one are refused too. That fix exempted any that overlapped a staged write which was being tried, because refusing
them also gave that write up. It meant the resend of that very write, but spared every neighbour.

**The fix.** Only the resend of a write that has lost its client is exempt. Any other is refused, and gives a staged write up only if it repeats that write.

**What a reviewing model found** in the first version, and reproduced. A new trim with the same bytes as one in flight passed for its resend, and overtook. And, as
before the fix, another client's refused write gave up a paused guest's staged one, so that a snapshot held half of it. Both are fixed as the reviewing model proposed,
and have the reviewing model's tests, which catch `repeat-passes-for-a-resend` and `refused-neighbour-gives-up`. 

**A second reviewing model broke the second version** in three ways, each with a test in `whole_writes.rs`. All had one cause: a resend was known by its bytes alone.

| Test | What happened |
|---|---|
| `a_second_repeat_of_an_orphan_overtakes_no_refused_write` | After a restart, a new trim passed for the resend that had already come, and overtook. |
| `a_refused_lookalike_does_not_make_…` | Another client's refused write with the same bytes gave up a paused guest's, and tore a snapshot. |
| `a_lookalike_that_finds_no_space_…` | Likewise if it was started first. |

[The fix for those](given-up-write-leaves-its-half.md) removed the exemption altogether, together with the planted bugs that are named here. It came through 20,000 random runs of two clients
among full drives, power cuts and restarts with every request answered.

**Test.** `a_write_behind_a_refused_one_is_refused_even_if_it_overlaps_another_that_is_being_tried` catches the planted bug `neighbour-of-a-try-overtakes`.
The seed passes again.

**The cost.** None.
