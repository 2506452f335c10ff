# A purged parent outlasted its last clone

**Who found it.** The simulator, in [one deal of `lostmap`](../chance-failures.md).

**How it showed.** A volume was purged while it had clones, and the map was then rebuilt without some drives. It kept its space after its last clone had gone.

**The cause.** The rebuild put it in doubt, and the sweeper spares such a volume, which may have been undeleted. Only a later purge ended the doubt.

**The fix.** No undelete can follow a purge, so the sweeper ignores a purged volume's doubts. That replaces clearing them.

**The test.** `a_parent_purged_before_a_rebuild_goes_with_its_last_clone`.

**The cost.** None known.
