# The event loop and the transport

## The problem

A commit crosses six sockets one after another: guest, gateway, primary, follower and back. On drives that flush in
microseconds those hops are most of the wait and most of the CPU. The same code also decides how soon a death is seen,
and how soon a healed network is used again.

## epoll, with a ring for each drive

The first design put a thread's sockets and drives on one io_uring. We use epoll for sockets, and each drive has a ring
of its own whose descriptor epoll watches. This was decided by argument; the single ring was not built.

- Many containers refuse io_uring. With one ring for everything they would need a second network stack, which would be
  the less tested one. Now only the drive has a fallback.
- The gateway and the managers have no drives, and can embed the same loop.
- The saving would be system calls, and those are not where the time goes (below).

A message costs one `send` at one end, and one `epoll_wait` and one `recv` at the other; messages of the same turn share
them. Sockets are edge-triggered, and a short read or write is taken as proof that the socket is drained or full, so
there is no second call to be told `EAGAIN`. `strace -c` on the example below counts exactly one `recvfrom` and one
`sendto` for each small message.

epoll's timeout counts milliseconds, and simulated drives need microseconds. `epoll_pwait2` would need Linux 5.11 and arm
a timer at every sleep. We keep one timerfd and set it only when a deadline comes sooner than the one it has. Heartbeat
deadlines only move away, so a busy loop does not touch it.

## What it costs

`cargo run --release -p holdfast-runtime --example round_trip`: a write goes out on loopback and a short answer comes
back. Three runs on a busy 32-core virtual machine (load average 7), in µs; CPU is both ends'.

| | p50 | p99 | CPU |
|---|--:|--:|--:|
| 4 KiB, blocking TCP and nothing else | 5.8, 48, 47 | 91, 101, 81 | 18, 29, 27 |
| 4 KiB, transport | 63, 63, 62 | 109, 109, 98 | 44, 41, 43 |
| 256 KiB, blocking TCP | 90, 84, 87 | 195, 160, 162 | 107, 96, 103 |
| 256 KiB, transport | 173, 119, 122 | 249, 195, 214 | 166, 127, 133 |
| A 50 µs timer | 72, 69, 72 | 81, 77, 81 | 19, 17, 19 |

The 5.8 is not a misprint; presumably both threads shared a core in that run. If so, the work in a round trip is 6 µs and
the other 40 are spent waking two idle cores. [commit-path-profile.md](commit-path-profile.md) follows that up.

A payload is copied once into the send buffer and once out of the receive buffer. Slicing the receive buffer would save
the second copy, but then one 4 KiB block that waits for a slow drive would pin a whole buffer, and memory would no longer
follow from the queues' bounds.

## One connection for each pair

Two one-way connections would need no tie-break, but double the sockets, cannot carry an acknowledgement on the reply,
and let one direction die while the other lives. With one, both shards may dial at the same moment, as they do after every
power cut, and a needless "link down" would end an epoch.

No message is sent until the acceptor has answered with its proof, so until then a dial can be dropped without loss. A
dial that has not sent its own proof always yields to an incoming one. That matters when a peer has moved: our dial to its
old address hangs, and must not keep its call out. If both proofs are under way, both ends see the same tie, and the lower
endpoint's dial wins. A test stages 500 seeded interleavings and allows no link down in any.

## Partitions

TCP doubles its retransmission interval, so after a minute's partition a connection can stay silent for most of another.
`TCP_USER_TIMEOUT` ends it after 1.5 s instead, and dials are given up after 0.5 s, before the kernel's own backoff starts.
The price is that a peer paused for long enough to fill its receive window loses the link too. It is evicted by then anyway.

Measured once each with a throwaway program: pings every 50 ms in a network namespace, with nftables dropping everything
for a while. The figure is the time from the heal to the first answer to a new ping.

| Partition | 0.3 s | 0.7 s | 1 s | 2 s | 3.5 s | 7 s | 15 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Without the timeout | 0.30 s | 0.73 s | 0.42 s | 1.1 s | 2.9 s | 6.1 s | 11.4 s |
| With it | 0.31 s | 0.73 s | 0.44 s | 0.20 s | 0.30 s | 0.29 s | 0.10 s |

The same program saw a small peer's SIGKILL after 0.3 ms (median of 20; worst 4 ms, on a busy machine).

## Checksums, not MACs, on frames

The handshake is HMAC-SHA-256. Frames carry a keyed XXH3, because every payload would otherwise go through a cryptographic
hash six times. That stops strangers, misdelivery and damage, but not an attacker on the path, who could read the data in
any case. That needs TLS, which is not built yet.
