# A reload or a pause reversed overlapping writes on two vhost-user queues

Promises G5 and G12. A separate model run that checked a record of requests found both.

**How it showed.** Two unanswered writes of one block, on different queues, ended with the older one after a reload. On full drives, a pause let a trim pass an earlier write.

**The cause.** Each ring recorded only its own order. And when one ring stopped, all that had waited behind its writes went ahead.

**The fix** is one rule: requests that have been taken before are taken again first, in the order of their arrival, and nothing is taken while the ring of the earliest is stopped.
Each request gets a number when it is first taken. That goes in the length of its [marker's](../vhost-user.md#unanswered-requests) entry in the used ring, which was free.
The in-flight region would have been simpler, but does not migrate.

**The cost.** Two more stores to the used ring for each request, and one for each marker that moves. We did not measure it.
The numbers have 32 bits, so a request that two thousand million others have passed can lose its place. Those that release 2 took have no order across queues.
It relies on QEMU's starting all of a disk's rings before it enables any, as it does from version 7.2.

**Tests.** `the_next_gateway_keeps_the_order_across_queues` and `a_stopped_rings_waiting_write_is_not_overtaken`. The planted bugs are `vhost-found-requests-go-by-queue` and `vhost-stopped-ring-is-overtaken`.
