# A grown drive lost its spare superblocks

Found by a separate model run that tested the store.

**How it showed.** A drive was copied to a larger one, and served. Its first 8 KiB were then damaged, and it was called no Holdfast store.

**The cause.** Only the front superblocks said where the store ends. Without them the spares were sought at the device's end.

**The fix.** Each recovery of a grown drive writes a signpost to the device's last block, with the store's size. A copy of a superblock there would go stale, and release 2 would believe it.

**The test.** `a_drive_that_has_grown_opens_from_its_spare_superblocks`, and the planted bug `grown-drive-gets-no-signpost`.

**The cost.** One write at such a drive's start. Release 2 ignores the block. A drive that has not been opened since it grew has none.
