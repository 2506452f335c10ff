# A reload missed a swapped drive that had no name

**Who found it.** A separate model run that tested replication.

**How it showed.** Another device without a serial took a drive's path. After a reload the server went on with the old one.

**The cause.** A medium without names was taken for the same.

**The fix.** A reload compares the kernel's numbers for the device or file too.

**The test.** `devices_without_names_are_told_apart_within_a_boot`.

**The cost.** A reload also closes a drive whose disk has come back as another device.
