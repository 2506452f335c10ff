# A guest that was saved while paused, after its gateway's restart, could not be loaded

A separate model run that tested guests suspected it, and another showed it with a real QEMU.

**The cause.** QEMU [starts a paused guest's rings](stopped-qemu-writes.md) when it redials, and does not stop them to save it. So its count of answers lacks those to the requests that the gateway found, and `virtio_load` refuses the state.

**The fix.** QEMU reads the count from the ring when a connection ends. So when it begins to save a guest that has offered nothing since it redialled, and has had requests, the gateway hangs up in place of its reply to `SET_LOG_BASE`.
There is no log to lose yet, and `vhost_migration_log` allows for that. If QEMU redials during a save, the requests stay in the rings until the guest shows life.

Our first fix hung up half a second after the answers. That missed a save which began sooner, and a gateway that returned during one.

**The cost.** Such a guest's memory may be sent twice. A running guest whose gateway returns during its migration waits until it makes another request, or is seen to change its memory.

**Tests.** `a_guest_that_was_answered_while_paused_can_be_loaded` and `a_paused_guest_whose_gateway_returns_as_it_is_saved_can_be_loaded`.
