# Volumes vanished in a rebuild of the map after an accepted loss

Found by seed 1000 of the simulator's `disaster`, outside the suite. It takes a group that has lost every copy, and then a lost etcd. Release 3 has the same code.

**The cause.** A group's catalog goes with its accepted loss, so managers save its records again. They tried that once. Marking a volume as damaged changes its record at the same moment,
so the swap could fail on every manager. A volume whose only group that was then had no entry on any drive, and a later rebuild of the map left it out, with whatever had been written to it since.

**The fix.** Each such record is owed until a later version of it has been saved, and is planned again until then. The repair of a lost catalog block already worked so.

**The test** is `a_volume_is_saved_again_after_a_loss_although_its_record_changes_meanwhile`, with the planted bug `failed-refresh-is-forgotten`.

## After a restart of every manager

That debt was only in the managers' memory. If all of them restarted between the accepted loss and those saves, and etcd was lost later, the volumes still vanished.

**The fix.** A manager that starts owes the records of every group that has ever had a loss accepted. The test is `a_volume_is_saved_again_after_a_loss_although_every_manager_restarts_first`, with the planted bug `restart-forgets-owed-records`.

| Option | Outcome |
|---|---|
| Skip a record that etcd has changed since the loss | Unsound. Some changes are never saved on the drives, and saving a record as it is does not change it. |
| Note in the map that a loss's records have all been saved | Not built. It needs a new field, so it would not protect a cluster until its upgrade is finished. |
| **Owe them all again at each start** | Chosen. Nothing new is stored. |

**The cost** falls only on a cluster that has accepted a loss. Each start of a manager there saves those groups' volumes, and the records that belong to no volume, once more. That is two swaps in etcd for each, 100 at a time, at the lowest priority.
