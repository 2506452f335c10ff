# Writes that waited for room stopped every read

Found by a separate model run that checked a record of clients' requests.

**How it showed.** With 1,024 vhost-user writes waiting on full drives, reads and trims of other bytes got no answer. The stalled reads came from our own fix of their order.

**The cause.** To keep its search short, `WriteOrder` held whatever came behind that many.

**The fix.** Waiting requests are looked up by their bytes, and the bound is gone. Each held request waits for one other, so an answer frees only what it held.

**The test.** `any_number_of_waiting_writes_hold_only_what_they_overlap`.

**The cost.** Two more entries in memory for each waiting request.
