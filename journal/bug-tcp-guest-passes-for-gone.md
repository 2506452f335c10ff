# After a tool had looked at a volume over TCP, it could be deleted under its guest

Promise O3. A tester of the clients found it. It is the twin of [a bug over vhost-user](bug-cut-off-guest-passes-for-gone.md), and [a part is left](#what-is-left).

**How it showed.** An idle QEMU had a volume over TCP. `nbdinfo --size` connected and left. A `volume delete` without `--force` then succeeded.

**The cause.** The gateway closes a TCP connection when another client opens the volume, and counted that as a hang-up. QEMU redials only at its next request.

**The fix.** Such a client is **missing**, and still uses the volume. It counts as back once a TCP client has written or flushed, other than the one that took its place. QEMU flushes when it closes a disk, and a tool that only looks does not.
The same holds if a guest on the gateway's own host has displaced it.

We decided against counting any later connection as its return, since a second `nbdinfo` would bring the bug back.

**Tests.** `in_use::an_idle_guest_over_tcp_keeps…` uses a real QEMU. `attachment::a_tcp_client_that_has_been_displaced…` catches `displaced-passes-for-a-hang-up`.

**The cost.** If the displaced client was dead, or was the newcomer's own earlier connection, the volume stays in use. A detach then needs `--force`, or a TCP client that connects, flushes and hangs up.

## What is left

The gateway cannot know a TCP client again: two programs can have one address and one certificate. So another that writes or flushes passes for the missing one, and after the gateway's restart any that connects and hangs up does.
Never to believe in a return would make every volume need `--force` once a connection had broken. `known_bug_another_tcp_client_passes_for_the_one_that_is_missing` shows it.

## A guest that boots on another host

A tester of this fix found that it had caused a regression, which needed no fault.

**How it showed.** A working guest had displaced a tool, or its own earlier connection. Everybody ended cleanly. The only guest then booted on another host, and got EIO.

**The cause.** A missing client counted as the owner's guest, so the owner refused the handover, and a refusal is for good.

**The fix.** A missing client no longer keeps the volume from a guest that asks for it. It still holds off a plain detach, delete or rollback, and the owner does not offer the volume to a destination that has not asked.
`attachment::a_missing_client_does_not_keep…` catches `missing-client-refuses-a-boot`.

**The cost.** If the missing client is a live, idle guest, a second one that boots on another host is given the volume, as before the first fix. `known_bug_a_second_guest_takes_the_volume_from_a_missing_client` shows it.

A missing client is still counted in `clients`, and in the map. So the libvirt hook refuses to start a guest on another host, until a forced detach. And if the gateway restarts meanwhile, it expects a TCP client as after any restart,
and refuses another host's guest until one has come and gone.
