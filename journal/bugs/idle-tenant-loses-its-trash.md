# A tenant that wrote nothing lost its trash

Found by a separate model run that tested the commands.

**How it showed.** Another project had filled the drives to 93%. Attaching a volume, or restarting its gateway, then purged its project's trash.

**The cause.** The managers purged when a drive was 92% full and a gateway said that a volume there was being written. A gateway said so of any volume that it had just got, and of trims.

**The fix.** Gateways are no longer asked. A drive reports that it is out of room with none coming back, and a primary that a guest's write with data is waiting for room or has been refused.
Only both together purge (`manager/sweeper/shortages.rs`). Entries that free nothing on that drive are spared, a round takes about 8 MiB instead of a thirty-second of the drive, and the next waits until the last has been freed.

Mending the gateway's flag was the smaller change. But it would still have purged at 92%, with 7% of the drive free, and for writes that go to other drives.

The reports' new field is left out for a manager of release 2 (`Since::if_spoken`), so this needs no `upgrade finish`.

**The cost.** The guest now always waits for the purge, for up to eight seconds, and again each time that it has used that room up. A server of release 2 [needs another rule](full-drive-spares-the-trash-during-an-upgrade.md). The write path has one more comparison. Not measured.

**Tests.** `trash::only_its_own_projects_writes_have_it_purged_early_and_the_oldest_goes_first`, and the planted bugs `trash-purged-for-another-project` and `trash-purged-while-room-comes-back`.
