# When a flush that needs no message must stall

[Since then](bugs/flush-succeeds-without-copies.md) every flush has come to need fresh word from the copies. What follows now applies only to the groups that it does not ask.

## The problem

Most flushes find nothing unsaved, and a fleet sends up to 8 million a second, so they must cost no message. Yet promise 5 says that
flushes stall when too few copies are reachable. The gateway needs a local test for doubt which is never late and never starves a
flush. These were argued on paper and pinned by the tests in `crates/core/gateway/tests/lane/flushing.rs`.

## What is judged, and when

**"Some request is over 50 ms old."** On drives with slow flushes and a deep queue that is always true, though all is well. So the
test is that the primary owes an answer and has given *none* for 50 ms.

**Judging at the present moment.** With 16 groups, each now and then quiet for 50 ms, there may never be a moment when all are clear.
So doubt is judged as of the flush's arrival. Any later answer clears that group for that flush, for good.

**Time since a message arrived.** A gateway that was paused wakes to a socket full of old messages, which all look fresh. So the
evidence is the time at which the latest echoed ping was *sent*. For the same reason the process reads the clock after it reads the
guest's socket, not at the start of its turn.

## The second that was 1.45 s

The limit on silence began as 900 ms, to be "under a second". Reading the primary's timers beside it showed that two delays add up.
The followers freeze; the primary needs up to 550 ms to notice; it freezes just before it does; and the gateway trusts its last echo
for 900 ms more. No test had caught this: they struck all their victims at one moment. The limit is now 400 ms. The price is that a shard which stalls for over 200 ms can hold up flushes on
idle volumes too, until it answers.

[Later](heartbeats-on-demand.md) the shard came to say how much of the second its followers had used, and the limit went back to 900 ms.

## What a request costs

fio's NBD engine on one volume of a local cluster with drives on tmpfs, 4 s a run, gateway CPU from `/proc/PID/stat`. The machine was
badly oversubscribed (load about 50 on 32 cores), so these bound the cost and say little about latency.

| fio | Per second | Gateway user + system, µs each |
|---|--:|--:|
| `--rw=randwrite --bs=4k --fsync=1` | 2,481 | 32 + 48 |
| `--rw=write --bs=512 --fsync=1` | 2,591 | 34 + 43 |
| `--rw=randwrite --bs=4k --iodepth=128` | 53,945 | 2.4 + 5.1 |
| `--rw=randread --bs=4k --iodepth=64` | 89,389 | 2.4 + 5.8 |
| `--rw=write --bs=1M --iodepth=8` | 419 | 468 + 818 |

A lone commit takes about nine system calls and three wake-ups: for the write, the primary's report and the flush. In `perf`, switching
tasks and waking others were 56% of the gateway's samples, and no function of ours reached 1%. So the next gain for commits lies in not
sleeping between those steps, not in the core. For large writes, copying (17%), checksums (13%) and zeroing receive buffers (6%) lead.
