# After an accepted loss, a rebuild of the map brings a deleted volume back

Found by a tester of [the fix for lost fences](bug-accept-loss-forgets-fences.md), which did not cause it. It breaks C1 and S8. **It is open.**

**How it showed.** A volume was deleted while one of three servers was out. The other two drives died, and `accept-loss` restarted the
groups from the third. Later etcd was lost. `map rebuild` listed the volume again, attached to its old gateway. Its reads gave errors, or
the deleted data after `--keep-old-data`. That happened in 5 runs of 5, and not in one without the loss.

**The cause.** The old copy has the volume's catalog entry and its live fence. After a loss, managers save every record of the group
again, but a finished delete has no record: only the gaps in the volume's groups remember it. If all of those go on from copies that
missed it, nothing does. The volume's space is not freed either.

**The way out.** Delete the volume again.

**The test.** `known_bug_a_rebuild_after_a_loss_brings_a_deleted_volume_back`.
