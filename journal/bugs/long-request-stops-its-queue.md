# A long vhost-user request stopped its queue for ever

Promises T4 and G8. A separate model run found it, from the history of Windows' driver, which for a time ignored `seg_max` and sent 512 pages in one indirect table.

**How it showed.** A request of 254 or more segments got no answer, and nor did any later one on its queue. `status` said "Healthy".

**The cause.** The walk took 256 descriptors for a loop. And any fault in a chain broke the queue, even if the request could have been failed.

**The fix.** A chain loops only if it visits more descriptors than its table has. Up to 1,024 buffers are served, which is the longest ring. A chain that is longer, wraps around, or has its buffers out of order is walked to its end, and fails alone.

| For a chain whose status byte cannot be found | |
|---|---|
| Return its head with no status | A driver would read whatever the byte held before, which is usually its last request's success. |
| End the connection | QEMU redials, and the same request is found again. |
| Ignore the queue until the guest resets the disk | Kept. Once release 4 is active, `status` names it. That is a warning and not critical, since any tenant can cause it. |

**What a hostile guest gains.** One chain can have 65,536 descriptors, so descriptors count against a connection's turn as 128 bytes each, which ends it at 8,192. That weight is a guess and was not measured.
A read keeps its list of buffers until it is answered, and that is 16 KiB however little it reads. So a connection has at most 128 such reads under way.

**Tests.** `tests/chains.rs` in the `vhost` crate, and `status_names_a_queue_that_its_guest_has_broken`. The planted bug is `vhost-long-chain-passes-for-a-loop`.
