# An unaligned trim purged the trash

Found by a separate model run that tested the first fixes for the trash.

The ends of such a trim travel as writes of zeros, which [counted as data](idle-tenant-loses-its-trash.md). A primary now leaves out any part of a block that was all zeros before it was merged. That costs a look at the start of each such write. Not measured.
The test is `trash::an_unaligned_trim_on_full_drives_purges_nothing`.
