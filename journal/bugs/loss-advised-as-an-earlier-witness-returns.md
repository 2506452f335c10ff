# A loss was advised as an earlier witness returned

Found by seed 1 of the simulator's `attrition`.

**How it showed.** Both counted copies were destroyed. The old copy needed two deltas, and the earlier witness was switched off. It returned, and 4 ms later `status` advised `accept-loss`, which the managers would have taken.

**The cause.** The group's stall was reported before that witness returned. A stall named as missing only the drives that writes wait for now. So the managers saw it running, and took it that it had been heard.

**The fix.** A stall with no voter also names the earlier witnesses that have not answered. The managers already wait for any such drive that runs.

**The test.** `a_stall_without_voters_says_that_an_earlier_witness_has_not_answered`, and the planted bug `earlier-witness-is-not-missed`.

**The cost.** None. No format changed.
