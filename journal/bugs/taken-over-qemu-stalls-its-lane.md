# A QEMU that had been taken over could stall its lane

Promises T4 and L12. The documents listed three ways as limits, and a fourth harm was found by reading.

| How | The fix |
|---|---|
| Before Linux 6.16 it could pass a lingering socket over NBD, which the kernel closed on the lane's thread. On any kernel it could do so through a connection made while the gateway was starting. | The gateway asks the kernel whether each connection can pass descriptors. If it can, the lane peeks before it reads, and hangs up if one is coming. Such a connection is always closed on another thread. |
| It could leave one in a connection that had not been accepted when the volume was detached. | Listening sockets are closed on another thread too. |
| Without the kernel's AIO, the gateway raised interrupts by a write, which QEMU could make wait. | That fallback is gone. The connection is closed, and the log says what is missing. |
| An NBD client that read no replies could hold 64 MiB on each of 256 connections. | A volume's connections share 256 MiB. A write is charged when its header arrives and may then always finish, so half-sent writes cannot block each other. |

**What we decided against.** Receiving the descriptors and handing them to another thread saves a copy, but 256 connections could park 64,000 of them in the gateway. And when
none is left, the kernel closes them on the lane after all.

**Tests.** In `starvation`, `lingering_sockets_over_nbd_or_where_nobody_accepts_them` catches `nbd-takes-descriptors` and `backlog-closed-on-the-lane`, and
`clients_that_read_no_replies_share_one_allowance` catches `unread-replies-unbounded`. `without_aio_it_fails_and_does_not_risk_a_write` takes AIO away with a
seccomp filter. We had no kernel older than 6.16 to test on, but the first test takes the same path.

**The cost.** Before Linux 6.16, which includes Debian 12, each read from a local NBD client takes one more system call and one more copy. vhost-user does not work without AIO.
Four clients that read nothing hold up the other NBD clients of their own volume.

**Review.** A reviewing model read the fix. Connections that outlive their attachment keep its allowance, so each forced detach under such clients added another 256 MiB.
That has [since been fixed](deaf-clients-outlive-their-allowance.md).
