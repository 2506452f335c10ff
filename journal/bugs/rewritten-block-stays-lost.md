# A lost block was still called lost once it had been rewritten

A separate model run that tested the core's fixes found it. The volume had once had a snapshot. It read well again, but `status` and `scrub` went on failing.

**The cause.** The rewrite went to a layer above the lost block. Managers merged the two only once a MiB or more was hidden.

**The fix.** They also merge a volume's own layers if it has a lost block and has been written since. The merge replaces the marker. To hide the report instead would have left the group damaged, which holds up erasures.

**The cost.** While such a volume keeps a lost block, its new writes are merged down every 20 s, and so are written twice. The alarm can outlast the rewrite by that long, or while a copy is out.

**The test** is `a_lost_block_beneath_a_deleted_snapshot_is_forgotten_once_it_is_rewritten`.
