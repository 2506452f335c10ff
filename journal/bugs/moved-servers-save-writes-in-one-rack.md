# Writes were saved in one rack after servers had moved

A separate model run that tested the replication core found it, in 5 runs of 5. Three servers restarted in one rack, and waiting flushes succeeded before the groups stopped.

**The cause.** A primary goes by the racks in the group's record, which managers update only at their next review.

**The fix.** A member promises no epoch while the record has it in another rack than it enrolled in. The primary could not judge that, since its route may be from before the others enrolled.

**The cost.** A moved drive takes part only after that review, and its groups may drop it meanwhile.

**The test** is `a_copy_in_another_rack_than_the_record_says_promises_no_epoch`, and the planted bug `moved-copy-promises`.
