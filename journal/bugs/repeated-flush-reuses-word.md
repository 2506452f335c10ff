# A flush succeeded on the word that had answered the last one

**How we knew.** `flushes::the_first_flush_after_two_copies_freeze_waits` failed once in CI. It commits, freezes two of three servers, and expects the next flush to wait.
We played that 400 times on a busy machine. Six flushes succeeded, and each had been sent within 1.1 ms of the last one's answer.

**The cause.** Since [word counts in either order](../messages-of-a-commit.md), the report that answered a commit was still fresh for the next flush. The bound of 2 ms held,
and nothing unsaved was called saved. But release 1 made that flush wait, and the test passed only because freezing usually takes longer than 2 ms.

**Options.**

- Make the test wait for 2 ms. That weakens an outside test of promise 5, so we did not.
- Hold such a flush back until the 2 ms have passed. A commit behind it would wait too.
- Let a check say how old the primary's word may be. We chose this. A flush that finds nothing written and no flush waiting asks for word from after the volume's last answer.

**What it costs.** A flush that follows a write, or comes 2 ms after the last, is as before. Others can pay one or two round trips.
`bench-commits --only harrowgate` sends its empty flushes at random, so many are such. In the two quiet pairs of six, its p99 went from 1,303 and 1,343 µs at `99a67847`
to 1,607 and 1,527 at `8ad36188`. It was worse in five of the six.
Its own commit, `b7792374`, against its parent had a median p99 of 1,695 µs against 1,495 in five pairs, and a worst of 2,975 against 2,007. Busy cores went from 7.4 to 8.2.

**What is left.** The promise is still 2 ms. A flush that shares its check with a later one gets that bound, and so does one whose copies were heard between the last answer and their end.
