# A guest that was saved while paused, after its gateway's restart, could not be loaded

A separate model run that tested guests suspected it, and another showed it with a real QEMU.

**The cause.** QEMU [starts a paused guest's rings](bug-stopped-qemu-writes.md) when it redials, and does not stop them to save it. So its count of answers lacks those to the requests that the gateway found, and `virtio_load` refuses the state.

**The fix.** If the guest then offers nothing for half a second, the gateway closes the connection once more, which has QEMU read the count from the ring. To hold those requests back would hang the guest, since its resuming cannot be seen.

**The cost.** A running guest that falls idle just then redials twice. A save that begins before the second redial still cannot be loaded.

**The test** is `a_guest_that_was_answered_while_paused_can_be_loaded`.
