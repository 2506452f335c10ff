# Overlays and loop devices hid their sectors

Found by a separate model run that tested the store.

**How it showed.** `drive format` refused a file on XFS with 16 KiB sectors. It took the same file through overlayfs, and through a loop device. No cut was tried.

**The cause.** The check stopped at the first device. An overlay has none, and a loop device has small sectors of its own.

**The fix.** It follows an overlay's upper folder, and a loop device's file and offset.

**The test.** `sectors_are_judged_through_overlays_and_loop_devices`, and the planted bug `loop-hides-its-sectors`.

**The cost.** Such a drive that is already in use is refused when it is next opened. Copy it to a sound device.

**What is left.** A container cannot see its root's upper folder. The check also does not judge a partition beneath LVM, whose own offset may make up for it, or a file system with blocks under 4 KiB.
