# Two maps could share a version

Both were found by reading, and reproduced by the tests below.

**A late transaction.** One that was delayed until etcd had gone back could land on exactly the revision of its writer's last lost change. The old map then
seemed to have that change, and was confirmed. A version now counts its writer's transactions too, in the top 16 bits of the writer's id, so no message grew.

**Two rebuilds.** A rebuilt map counted everything up to its own first revision as contained. If no drive heard of it, a second rebuild numbered its changes from about the
same place, so the first map could seem to have them. The horizon now lies 2^31 revisions below the first revision.

**The cost.** A writer's id has 48 random bits, where it had 64.

**Tests.** `old_maps::a_late_transaction_does_not_pass_for_the_lost_one_whose_revision_it_takes` and `map_rebuild::a_rebuilt_map_does_not_cover_the_changes_made_after_another_rebuild`.
The planted bugs are `versions-are-not-counted` and `horizon-covers-another-rebuild`.

**What was left.** The late transaction could still land on its *own* earlier revision. That has [since been fixed](repeated-transaction-lands-in-two-etcds.md).

Drives that were reported as failed could also [work again, and confirm an old map](failed-drives-confirm-an-old-map.md).
