# A write that is sent twice

## The problem

When a gateway restarts, its clients send again every write for which they have no answer: QEMU does so over NBD, and over
vhost-user-blk the new gateway finds such writes in the guest's ring. A write is cut into pieces, and some of them may have taken
effect before the restart, for example while another piece waited for a stalled group. If a later write to the same block had been
answered meanwhile, the repeat landed on top of it. A write that is tried again after `ENOSPC` could do the same.

[The second independent check](independent-check.md#the-second-check) found both. Our own checker could not, because our guests gave
a resent write a new identity and new data. To the checker it was a later write, which was entitled to win. Now a resent write keeps its
identity and its data, in the simulator and in `holdfast verify`. That alone was not enough: with the old order switched on
(`write-follows-unanswered-write`), 940 seeds of `mixed` still passed, because the gateway has to die at just the wrong moment. So an
ambush, `half-done-write-resent`, arranges it. With the old order, 3 of its first 30 seeds break promise 3.

## Options

Only the last was built. The others have counter-examples and no numbers.

| Option | Why not |
|---|---|
| Recognise the repeat, and skip the pieces that have landed | NBD gives a request no lasting identity, so a repeat looks exactly like a new write of the same bytes. It would also put a record in shared memory for every write, including those that are never retained. |
| Let overlapping writes run, but give their answers in order | Several unanswered writes can then have landed on one block. A read that is resent before them sees the last, and a later read sees the first again. |
| Delay only writes, and let reads see a half-done write | A guest that has seen the first write sends a second. If the two are resent on different connections, the first can arrive last. |
| **Start nothing that overlaps an unanswered write** | Chosen. On each sector at most one unanswered write has landed, and nobody has seen it. |

"Unanswered" has to mean that the answer has not left the process. An answer that waits in the gateway's own buffer, because a socket is
full, dies with the gateway. So each answer to a write carries a receipt, which the frontend gives back once the answer is in the socket
or the ring.

The cost is one insertion into an ordered map for each write, and one round trip more for a request that overlaps an unanswered write.
Overlap is judged by bytes and not by blocks, so small records in one block still follow each other as closely as before.

We first thought that any socket would do. But a TCP socket's buffer is on the gateway's side, and is thrown away when a dying gateway resets the
connection. A client could then resend a read and two overlapping writes that had all taken effect, and see the block go back and forth. So
the gateway now asks the kernel how much the client has acknowledged.

## After ENOSPC

Over NBD the refused write gets an error, and QEMU pauses the guest and tries it again later. The writes that were waiting behind it
now fail with it, so that QEMU holds them too. Over vhost-user-blk the gateway itself tries again, for as long as it takes, and keeps
overlapping writes waiting in the guest's ring. We did not keep them in the lane: their data would use up the volume's memory and shut
out the discards that could free space, and QEMU could not stop the ring until they had ended.

## What no gateway can mend

If a client resends overlapping writes in another order than it first sent them, they take effect in the new order. The same goes for a
client that throws away an answer which had reached one of its sockets, while it accepts a later answer from another.
