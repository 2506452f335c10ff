# Closing a drive froze the figures of space

Found by a separate model run that tested stalls.

After a reload had closed a shard's first drive, volumes' `used_bytes` stopped changing. A position in the report, which leaves vacant bays out, was used as a bay. The store is now found by its drive's id.
The test is `usage::figures_go_on_after_a_drive_has_been_closed`.
