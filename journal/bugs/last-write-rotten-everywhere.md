# A last write that rots on every drive reads as older data

A separate model run that tested the store flushed a write just before a power cut. Its data then rotted on all three drives. Each took it for a torn write, and the block beneath was served. It is now an error.

The cause was that a drive reported a write before any block said that it was whole. [Seals](../sealing-the-last-write.md) are the fix, and that entry has the cost.
The tests are the simulator's `a_last_write_that_rots_on_every_copy_never_reads_as_older` and the store's `seals::`.
