# A scrub passed pages and superblocks that it had not read

A separate model run that tested the store found it.

**How it showed.** The second copy of a stopped drive's pages rotted. `drive check` advised `scrub --wait`, which succeeded and left 4 of 8 damaged. With one more bad block, the drive did not open.

**The cause.** A recovery reads only the first copy, and a running store reads neither. Only the rotation through 1,024 checkpoints rewrote them.

**The fix.** Each pass of the scrub ends with `store/src/roots.rs`, which reads both copies of every page and all four superblocks. If one is bad, or an index node awaits its repair, the pass ends only after
three more checkpoints. To rewrite everything unread would have been simpler, but that is about 1 GB in one checkpoint on a 15 TB drive.

**The cost.** That much more reading in each pass, 256 KiB at a time, and a checkpoint's step waits for such a read. Not measured.

**Tests.** `a_check_of_the_roots_rewrites_every_damaged_page…` and `a_scrub_ends_only_once_it_has_rewritten_damaged_superblocks`.
