# A failover waited 250 ms for a standby that had just been named

**How it showed.** A seed of the simulator's `stall` profile had a guest wait 282 ms after a server was killed. The budget there is 100 ms.

**The cause.** The managers named new standbys in the millisecond of the kill. A standby starts a copy only on routes that it has asked for, and the
answer to that question was overtaken by another manager's newer orders. The drive rightly ignored it, but asked again only after 200 ms.

**The fix.** In the first heartbeat of such a question, a stale answer has it repeated after 10 ms. Later ones do not, since the map may really be old.

**The test** is `a_drive_soon_asks_for_routes_again_if_newer_orders_have_overtaken_the_answer`.

**The cost** is at most ten more questions. The primary still repeats its own only after 50 ms, so such a failover remains slower than others.
