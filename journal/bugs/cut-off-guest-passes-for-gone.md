# A guest whose connection the gateway had closed passed for one that had hung up

Promises O3 and O2. A review found it by reading, and reproduced it with a real QEMU.

**How it showed.** A gateway had no descriptor to spare when a vhost-user guest started its disk, and so closed the connection. QEMU kept trying to reconnect. Meanwhile a detach without `--force` succeeded, and so would a
rollback. The running guest was then let into the next attachment, as if it had unplugged the disk and plugged it in again.

**The cause.** Every end of a connection counted as the guest's hanging up.

**The fix.** If the gateway ends a vhost-user connection itself, the guest's note stays open, as after a restart. Over NBD it does that only to a client that breaks the protocol.

**Tests.** `in_use::a_guest_keeps_its_disk_although…` uses a real QEMU. `identity::a_guest_that_the_gateway_has_cut_off…` catches `cut-off-passes-for-a-hang-up`.

**The cost.** If the disk is unplugged before QEMU has reconnected, a detach needs `--force`.

**Review.** A reviewing model read the fix, and found no way to break it.
