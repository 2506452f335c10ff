# A copy of a Btrfs passed for the original

**Who found it.** A separate model run that checked what Holdfast assumes of other software.

**How it showed.** Servers started on an earlier copy of their disk, and 2,048 flushed blocks read as older data.

**The cause.** A file on Btrfs gives no device, so its name had no disk in it.

**The fix and its cost** are those for [other copied names](cloned-servers-with-drive-files-are-believed.md). The footing has the file system's disks, and the subvolume.

**The test.** `a_file_on_btrfs_rests_on_its_disk_and_its_subvolume`.
