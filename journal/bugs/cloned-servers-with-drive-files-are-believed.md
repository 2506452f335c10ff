# A name that was copied with the disk passed for the medium's

**Who found it.** A separate model run that tested replication.

**How it showed.** Drives were files on a disk without a serial. Its clone started at other addresses, and 2,048 flushed blocks read as older data.

**The cause.** Such a file's only name was its inode and time of birth. The same went for logical volumes, Btrfs, ZFS and overlays.

**The fix.** A store also records its [footing](../../crates/core/store/README.md#the-medium), none of whose names is copied with a disk.

| Option | |
|---|---|
| Change the medium's names | Every such drive would be a duplicate after the upgrade, and again after a rollback. |
| A second row, which release 2 ignores | Chosen. |
| Let either the IP address or a network card do | A clone often keeps a static address. So that counts only where there is no card. |

**Our wrong guess** was that the machine's addresses would do wherever no disk has a name. Servers on tmpfs that moved to another network namespace then all became duplicates.
Files in memory are now exempt, and within one boot the kernel's number for a disk is a name too.

A separate model run then undid an upgrade, moved the drives under release 2, and upgraded again. The old footings made them all duplicates. A footing now counts only with the medium that it was recorded for (`a_footing_is_void`).

**The tests.** `a_footing_goes_by_the_machine_only_where_no_disk_has_a_name` and `a_store_of_release_2_takes_its_first_footing`. We did not try ZFS, NFS or an overlay.

**The cost.** Such a drive becomes a duplicate when all its machine's network cards change, or its address if there are none, as in a container. One catches up unaided. If all do at once, they need `drive adopt --newest`.

**What is left.** A clone that was made under release 2 is believed if it starts under release 3 before its original ever has.
