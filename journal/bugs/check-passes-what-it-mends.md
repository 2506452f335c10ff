# `drive check` passed damage that it had mended in memory

A separate model run that tested the store found it.

**How it showed.** It printed "no errors" with three of four superblocks damaged, with one copy of every page damaged, and with a durable journal block damaged.

**The cause.** It recovers and checkpoints into memory, and then audited those new blocks. What the recovery had met was thrown away.

**The fix.** It first audits the pages and the index as it found them, and adds the recovery's findings, unless a cut explains those. A cut can tear one superblock, the newest's back or the next one's front, and any
journal block that no later one calls durable. Rot in just those places still passes, and the next start rewrites them.

**The cost.** The check reads the index twice. Not measured.

**Tests.** `check_fails_for_damage_that_a_recovery_would_mend`, and `what_a_power_cut_leaves_is_never_called_damage` against false alarms.
