# One erratic drive held up reads

Found by a separate model run that attacked [the rule for read errors](passing-read-errors-reach-the-guest.md). That rule caused it.

**How it showed.** A drive failed 60% of its reads. In 25 s a guest made 541 reads, of which the worst took 1.8 s. Release 2 made 4,510, and its worst took 0.23 s.

**The cause.** The pause doubled at every failure, though such a drive answers a quick try as well as a late one.

**The fix.** It doubles only while the controls agree: all succeeding, or all failing.

**The test.** `only_a_steady_fault_is_waited_for`.

**The cost.** None. Reads still repeat on that drive, where release 2 asked another copy after three tries.
