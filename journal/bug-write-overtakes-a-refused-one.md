# A write overtook a refused one

It came with [the fix for half-done writes](bug-restart-forgets-a-write-that-waits-for-space.md). The suite's simulator found it, in seed 10178 of `full`.

**How it showed.** A write got `ENOSPC`, and a later one that overlapped it succeeded. QEMU tries the first again, which then lands on top of the second.

**The cause.** Writes that wait behind a refused one are refused too. That fix exempted any that overlapped a staged write which was being tried, because refusing
them also gave that write up. It meant the resend of that very write, but spared every neighbour.

**The fix.** Only the resend of a write that has lost its client is exempt. Any other is refused, and gives a staged write up only if it repeats that write.

**What a reviewer found** in the first version, and reproduced. A new trim with the same bytes as one in flight passed for its resend, and overtook. And, as
before the fix, another client's refused write gave up a paused guest's staged one, so that a snapshot held half of it. Both are fixed as the reviewer proposed,
and have the reviewer's tests, which catch `repeat-passes-for-a-resend` and `refused-neighbour-gives-up`. Nobody has reviewed that second version.

**Test.** `a_write_behind_a_refused_one_is_refused_even_if_it_overlaps_another_that_is_being_tried` catches the planted bug `neighbour-of-a-try-overtakes`.
The seed passes again.

**The cost.** None.
