# After a tool had looked at a volume over TCP, it could be deleted under its guest

Promise O3. A testing model of the clients found it. It is the twin of [a bug over vhost-user](cut-off-guest-passes-for-gone.md), and [a part is left](#what-is-left).

**How it showed.** An idle QEMU had a volume over TCP. `nbdinfo --size` connected and left. A `volume delete` without `--force` then succeeded.

**The cause.** The gateway closes a TCP connection when another client opens the volume, and counted that as a hang-up. QEMU redials only at its next request.

**The fix.** Such a client is **missing**, and still uses the volume. It counts as back once a TCP client has written or flushed, other than the one that took its place. QEMU flushes when it closes a disk, and a tool that only looks does not.
The same holds if a guest on the gateway's own host has displaced it.

We decided against counting any later connection as its return, since a second `nbdinfo` would bring the bug back.

**Tests.** `in_use::an_idle_guest_over_tcp_keeps…` uses a real QEMU. `attachment::a_tcp_client_that_has_been_displaced…` catches `displaced-passes-for-a-hang-up`.

**The cost.** If the displaced client was dead, or was the newcomer's own earlier connection, the volume stays in use. A detach then needs `--force`, or a TCP client that connects, flushes and hangs up.

## After a reset

Promises O3 and T6. A testing model of the fix for rotations found it.

**How it showed.** An idle QEMU's connection was reset once. A plain `volume delete` then succeeded, and so did `credential revoke --superseded`, after which the guest hung.

**The cause.** Every other end of a connection still counted as a hang-up.

**The fix.** A TCP connection that ends in an error makes its client missing too: a reset, a timeout, or a breach of the protocol. One that the client had closed first does not.
We decided against demanding `NBD_CMD_DISC`, since the volume of every guest that was killed would then stay in use.
A snapshot's reader is never missing: nothing would show its return, and an export is ended whether or not it has readers.

**Tests.** `in_use::a_tcp_client_keeps_its_disk_when…` resets a real connection. `attachment::a_tcp_client_whose_connection_has_broken…` catches `reset-passes-for-a-hang-up`.

**The cost.** It is the same as above, and now also falls on a client whose host has died, on one that was killed with answers unread, since its kernel then sends a reset,
and on one that came back but neither wrote nor flushed again. Until then `revoke --superseded` takes the volume for one with clients over TCP.

## What is left

The gateway cannot know a TCP client again: two programs can have one address and one certificate. So another that writes or flushes passes for the missing one, and after the gateway's restart any that connects and hangs up does.
Never to believe in a return would make every volume need `--force` once a connection had broken. `known_bug_another_tcp_client_passes_for_the_one_that_is_missing` shows it.

A client on the gateway's own host that writes passes for one whose connection broke, which is the price of [a later fix](#a-client-that-is-killed). So it does for a guest that a tool displaced, if that tool was then killed.
A testing model of that fix showed both on real processes, and the second `known_bug_another_tcp_client_passes…` shows the first.

A proxy that closes an idle guest's connection in good order looks like a client that was killed. `known_bug_a_proxy_that_closes_a_connection_passes_for_its_client` shows it.

## A guest that boots on another host

A testing model of this fix found that it had caused a regression, which needed no fault.

**How it showed.** A working guest had displaced a tool, or its own earlier connection. Everybody ended cleanly. The only guest then booted on another host, and got EIO.

**The cause.** A missing client counted as the owner's guest, so the owner refused the handover, and a refusal is for good.

**The fix.** A missing client no longer keeps the volume from a guest that asks for it. It still holds off a plain detach, delete or rollback, and the owner does not offer the volume to a destination that has not asked.
`attachment::a_missing_client_does_not_keep…` catches `missing-client-refuses-a-boot`.

**The cost.** If the missing client is a live, idle guest, a second one that boots on another host is given the volume, as before the first fix. `known_bug_a_second_guest_takes_the_volume_from_a_missing_client` shows it.

A missing client is still counted in `clients`, and in the map. So the libvirt hook refuses to start a guest on another host, until a forced detach. And if the gateway restarts meanwhile, it expects a TCP client as after any restart,
and refuses another host's guest until one has come and gone.

## A client that is killed

A testing model of the fix for resets found that it had caused a regression in plain use (`killed-tcp-client`).

**How it showed.** A busy TCP client was ended with Ctrl-C, so its kernel reset the connection. A guest then used the volume on that host, and ended cleanly. The volume stayed in use. The hook refused to start the guest on another host,
and after the gateway's restart the guest got EIO there (4 runs of 4).

**The fix.** A write by a client on the gateway's own host now ends the wait for one whose connection broke. If that one was alive, its disk has been changed beneath it anyway.
`attachment::a_local_guests_write_ends…` catches `killed-client-is-missed-for-ever`.

**What is left.** Until something writes, the volume stays in use, with the effects above. The gateway sees the same reset whether the client died or the network did it, so no rule can serve both.
We kept the side that destroys no disk. A forced detach ends it. `known_bug_a_tcp_client_that_is_killed…` shows it.

That testing model's script was kept after the fix, with and without a restart. It left one suspicion from reading: while a client is missing, the owner does not offer the volume to a migrated guest that only reads, which would hang once its old host is off.
