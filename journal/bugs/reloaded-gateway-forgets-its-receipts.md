# A reloaded gateway forgot its receipts

Promise D9. A separate model run that tested the copies found it.

**How it showed.** A guest wrote and flushed, its gateway was reloaded, and all three drives went back. The guest read older data. So it did if the volume had been detached and attached again.

**The cause.** Receipts lived only in a lane's memory, and only while it had a stream to the group.

**The fix.** A reload leaves them in shared memory, and the next process takes them once. After a detach or a restart, [the managers' marks](two-rolled-back-drives-overrule-the-late-third.md) take their place, for all but the drives' last second.

**The test** is `a_gateways_receipts_outlast_its_reloads`, in which the managers lose their marks.

**The cost.** A reload no longer sheds [a receipt that is too old to check](old-receipt-proves-nothing.md). A restart still does.
