# `status` advised trusting a survivor that a witness proved old

**How it showed.** By reading. A voter was taken for an old image only by another drive's `settled`, and a standby's never rises. What a standby knows to be saved is in its delta, and in its note of the last prune.
So if the witness could not roll that voter forward, as after a merge, `trust-survivor` was advised, and guests would have read old data.

**The fix.** Both now count when the group says whom an operator could trust. It then looks for a successor instead.

**What would not do** is to add them to `exposes`, which every vote passes through. A recent image that its witness can roll forward would then have stalled the group. And an accepted loss voids neither value, so one drive's old note of a
prune would have exposed every copy for ever. They count only if they are later than all that the voter has.

**The test** is `an_operator_is_not_offered_a_survivor_that_a_witness_proves_old`, and the planted bug `survivor-is-offered-although-a-delta-exposes-it`.
