# A scrub that met a hand-over compared nothing, and succeeded

**How we knew.** `corruption::a_scrub_finds_copies_that_hold_different_writes` failed once in CI. Its logs show the group going back to its first primary just as the scrub began.

**The cause.** A comparison belonged to one primary's epoch. Between two, the scrub counted each object as not compared and went on, as fast as it could read.
`scrub --wait` printed that count and exited with 0, so a script took it for a clean bill.

**The fix.** The object that is to be compared now belongs to the copy, and waits for up to 1.8 s for the next primary. A group that stalls costs the scrub that wait once.
`scrub --wait` fails if anything was not compared. Failing alone would have been enough for a true answer, but a healthy cluster hands groups over all the time.

A review found that the command subtracted sums of counters, so that one server's restart could hide another's count. It now subtracts for each drive.
