# A dead client's write landed on its successor's

Reproduction: `dead-tcp-connection-overwrites-saved-data`.

**How it showed.** A client over TCP wrote during a partition, and was killed. Its kernel went on resending the bytes. Its successor
overwrote the block and flushed, and seconds later the old write arrived.

**The cause.** The gateway closed an older connection only if its end had already arrived.

**The fix.** A connection over TCP is closed as soon as anybody may have taken its place: when another TCP client or a local virtual machine opens
the volume, and when any local client writes. The successor may also use another gateway, which the reproduction did not try. A dead client of a
visitor would then have been handed the volume for its late write. So it is closed once a later client has written, by the same record that
[stops a stale source](stale-source-takes-the-volume-back.md). It is closed and not refused, because a live client can then connect again.

**What we decided against.** Closing it for any local client would let `qemu-img info` break a guest of the kernel's NBD client, which
does not reconnect.

**What the review found.** A local write that had first waited for a handover closed nothing. The rule is now applied where a write starts.

**Tests.** `gateway::over_tcp_an_earlier_client_cannot_write_over_its_successor` catches `tcp-client-outlives-its-successor`. The tests
named `a_tcp_client_is_dismissed` in `identity.rs` cover the other ways, and one catches `tcp-client-outlives-a-local-write`. Two older
tests used a TCP client beside another writer. One now takes its second client from the local socket, and the other connects after the local writes.

**The cost.** A writable volume has one TCP client at a time. Two live ones keep closing each other's connections. Snapshots are not affected.

**The original script.** It said kept in 2 runs of 2.
