# A cancelled flattening erased the last good copy

A separate model run that tested the core found it, in 3 runs of 3.

**How it showed.** A clone had copied eight blocks, which then rotted on its parent's three copies. It still read them well. After `volume flatten --cancel` they were errors for good.

**The cause.** The cancel went by the losses that had been reported, and nobody reads a parent's block once it is copied. [Every other erasure](remove-erases-a-former-witness.md) asks for a verification.

**The fix.** The leftovers have a new state, `Checking`. Once the clone's groups could drop them, managers have each group of each parent verified, and then drop or keep them. Any damage on
those groups' primaries counts, listed or not. To hold back a drop that was already recorded would have needed no new state. But it could not be called off, since some group may have begun it, and the clone could never be flattened.

**The cost.** The room comes back only after those groups have been read in full, which was not timed. The state belongs to release 3, so until that is active a cancel keeps the copies.

**The test** is `what_a_flattening_had_copied_is_dropped_only_once_its_parent_has_been_read_in_full`.
