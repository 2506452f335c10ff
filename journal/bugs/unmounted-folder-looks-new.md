# A folder that was not mounted looked like a new place

**Found.** By reading, when [a remount during a backup](backup-lands-beneath-its-mount.md) was fixed. A backup went to the hypervisor's own disk, succeeded, and was hidden by the next mount.

**Cause.** Only the folder knew that it had backups.

**Fix.** A volume's record keeps digests of its last eight folders. A command that finds its folder without any series asks whether any volume has that one.

| Not chosen | Why |
|---|---|
| A command that sets a place up | Every program that follows release 2's manual would stop. |
| `/etc/fstab` | It lacks mounts that are made by hand, or by units. |
| The names of the backups' snapshots | A backup of a user's own snapshot leaves none. |
| A label | Users would see it, and restores would copy it. |

**Test.** `a_folder_that_is_not_mounted_is_no_new_place`. It also caught our first digest, which differed for a folder that was missing.
A separate model run then found that of two first backups at once, one was refused as late. The record is now an addition, which is asked for anew: `first_backups_to_several_folders_can_begin_together`.

**Cost.** A field of release 3, so it needs `upgrade finish` and one backup after that. A folder that was emptied on purpose needs `--new-folder` once.
The first backup ever to a bare mount point makes the same calls, and gets the same answers, as the first to a new local folder. That is a limit.

**What is left.** That run also found that a link inside the share changed the digest, which is now of the path as it was given (`a_link_in_a_share_does_not_hide_that_it_is_not_mounted`).
And one series beneath the mount point makes it pass for all volumes: `known_bug_one_backup_beneath_a_mount_point_admits_all`. To ask for the volume's own series would refuse each renamed volume, unless the digest had the name too.

Release 4 has [later verdicts](../verdicts-on-the-known-losses.md) on some of what is left here.
