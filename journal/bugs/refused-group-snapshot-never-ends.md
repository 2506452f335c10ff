# A group's snapshot that Holdfast refused stayed `creating`

Promises S10, P5 and L12. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** A consistent group had volumes on two hosts. Its snapshot never ended, and could not be deleted.

**The cause.** Cinder's code for groups records a failure only if it is a `CinderException`. So do its fallback from a cached image, and several other places.

**The fix.** `api.Error` is one. Translating at each of the driver's methods would have left the next method to forget it.

**The test.** `test_a_group_is_snapshotted_and_cloned_at_one_instant_or_not_at_all` expects that kind.

**The cost.** `api.py` imports Cinder. The Nova add-on does not use it.
