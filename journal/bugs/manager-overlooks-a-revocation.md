# A manager overlooked a revocation after a rebuild of the map

**How it showed.** By reading. A manager knows of one revocation that was never saved, and is cut off while etcd is lost, the map is rebuilt and another credential is revoked.
When it returns, its API goes on accepting that credential, until it restarts or a third is revoked. That breaks T5. It was not tried on real processes.

**The cause.** It noticed a change in the map's list by the list's length. The list only grows within one map, but a rebuilt or forked map can have another of the same length.

**The fix.** The list is merged into the manager's own whenever it has been read from etcd. It costs nothing.

**Tests.** `map_rebuild::a_manager_that_missed_a_rebuild_spreads_a_new_list_of_revocations_that_is_no_longer`. The planted bug is `revocations-noticed-by-their-number`.
