# A stopped source deposed its migrated guest

Promises O4, G11 and G12. A separate model run that tested guests found it, with a real QEMU.

The source's gateway was killed during a migration. When it returned, it found a write in the stopped source's ring, and so ended the destination's attachment.

[The cause, the fix and its cost](stopped-qemu-writes.md) are shared. The test is `a_found_write_keeps_no_volume`.
