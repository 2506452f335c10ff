# A lost and a rotten last write overrule the late third

A separate model run that tested the store flushed a write just before a power cut. One drive had lost it without a trace, and it rotted on a second, which took it for a torn write. They went on, and the third's good write was taken back. The second now knows that it is damage, so the group waits.

The cause was that a drive reported a write before any block said that it was whole. [Seals](../sealing-the-last-write.md) are the fix, and that entry has the cost.
The tests are the simulator's `a_last_write_that_one_copy_loses_and_another_rots_is_kept_by_the_late_third` and the store's `seals::`.
