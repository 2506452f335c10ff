# An empty clone shielded the oldest trash, and newer trash went

Found by a separate model run that tested the first fixes for the trash.

[Sparing entries that free nothing](idle-tenant-loses-its-trash.md) caused it. An unwritten clone frees nothing, and nor does its parent while the clone exists. A clone of anything in the trash is now purged in its turn, and by itself.
The test is `trash::an_empty_clone_goes_before_newer_trash_if_it_keeps_a_deleted_parent`.
