# Volumes vanished in a rebuild of the map after an accepted loss

Found by seed 1000 of the simulator's `disaster`, outside the suite. It takes a group that has lost every copy, and then a lost etcd. Release 3 has the same code.

**The cause.** A group's catalog goes with its accepted loss, so managers save its records again. They tried that once. Marking a volume as damaged changes its record at the same moment,
so the swap could fail on every manager. A volume whose only group that was then had no entry on any drive, and a later rebuild of the map left it out, with whatever had been written to it since.

**The fix.** Each such record is owed until a later version of it has been saved, and is planned again until then. The repair of a lost catalog block already worked so.

**The test** is `a_volume_is_saved_again_after_a_loss_although_its_record_changes_meanwhile`, with the planted bug `failed-refresh-is-forgotten`.

## What is left

The debt is in the managers' memory. If all of them restart between the accepted loss and those saves, and etcd is lost later, the volumes still vanish. That was only read. It takes three independent faults.
