# A lost reply left a catalog without its copy

**Found.** A separate model run that tested outside services and devices found it, in 7 of 21 revisions on a store that lost replies.

**Cause.** Only a command that heard that it had created a revision wrote the copy.

**Fix.** Every change ends by writing the copy if it is absent.

**Test.** The tests in `faults.rs` look for the copy after each repeat.

**Cost.** None without a fault.
