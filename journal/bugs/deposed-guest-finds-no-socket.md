# A guest waited if its disk was taken while it had no connection

Promise O2. It was what remained of [the hang after a forced takeover](forced-takeover-hangs-the-guest.md).

**How it showed.** The gateway was down, or had restarted under an idle QEMU, when the volume was taken by force. The guest's next request waited for a day.

**The cause.** The volume's sockets had gone, which to QEMU looks like a restart.

**The fix.** A guest's note now has the volume's name, and not a hash of it. While such a guest runs, and its lane lacks the volume, the lane makes both sockets again. They give
that guest errors, and hang up on anybody else. Any volume that is attached under the name takes them over. Over NBD they offer a writable disk that is larger than any
volume, because QEMU expects a disk to be no worse than it was when it reconnects.

**What was left.** A TCP client, and a guest whose note went with the whole shared memory, still waited. That was [mended later](unknown-deposed-client-waits.md).

**Tests.** `in_use::a_guest_gets_errors_if_its_disk_is_taken_while_it_has_no_connection` uses a real QEMU, and catches `stranded-guest-finds-no-socket`. See also
`identity::only_a_guest_that_has_lost_its_volume_can_connect_without_one`.

**The cost.** Two sockets for each such volume, and each lane looks through its notes twice a second.

**Review.** A reviewing model read the fix, and found no fault in it. It is a second guard against `ended-clients-hung-up-on`, so that planted bug now switches off both.
Outside the suite, we also ran a QEMU whose firmware kept booting from a vhost-user disk. It got errors, and the sockets went when it ended.
