# What a write costs above the store

## The problem

With drives in memory, a flood made 153,000 writes a second at 86 µs of CPU each, and reads 169,000, all far from
[their targets](release-1-speed.md). The six shards were saturated, and their profile was flat.

## How it was measured

A quiet 32-core virtual machine (AMD EPYC), the cluster and workloads of [the comparison](../scripts/README.md) on tmpfs,
but with volumes of 192 or 256 MiB and **single runs of 2 s**. Each table or sentence is from one machine. The same build
differed by 10% between runs, and by more between machines, so smaller differences mean nothing. Shares are from `perf`.

## The result

Before is `c702aaa`. After includes a draft of the store's new placement, which took compaction out of a flood (about a
fifth of a shard's profile), so **the servers' gain is not all from this page**.

| One run each | Before | After |
|---|--:|--:|
| Lone commits/s | 4,891 | 5,410 |
| fleet | 59,300 | 68,300 |
| flood | 139,300 | 176,700 and 184,600 |
| Its CPU µs per write: servers, gateway, whole machine | 43, 29, 96 | 35, 11, 60 and 33, 15, 63 |

The two floods had the gateway's [turns](polling.md#floods-are-gathered) at a half and a quarter of a request's time; we ship
a third. A later machine gave less for the shipped settings: fleet 57,000–63,800, and flood 160,000 at 69–73 µs. So **fleet's
gain is not established**. Reads made 435,000 a second with eight lanes; we have no such figure for four. Deep (90,300, then
95,400 with eight lanes) and stream did not clearly move.

## Kept

**Payloads are neither copied into frames nor checksummed by them** (`a45b859`). A write was hashed eleven times: once to seal it,
four times to verify it, and at both ends of three hops. Now it is five. It is sent from where it lies, and used where it lands.
On one machine this alone took flood from 115,000 to 149,000, deep from 75,000 to 104,000 and reads from 189,000 to 226,000;
but that machine's first figures were the lowest we saw for the old build.

[We had refused this](fewer-packets-and-requests.md), because a damaged packet would end an epoch and not just a connection.
That was a wrong argument: losing the connection ends the epoch too. The simulator's `garbled` profile now flips bits on
every hop. A slice pins its whole buffer, so a thread lends out at most 32 of them, and copies beyond that.

**mimalloc**, which we had dropped twice. glibc's functions were 7.5% of a flooded shard, and mimalloc's are about 3%. The
rates (148,000 against 129,000 and 149,000) still do not show it, so this rests on the profile. It also replaced our `unsafe`
settings. It costs a manager 14 MB; a server and a gateway after a flood held about as much as before.

**The gateway no longer zeroes its input buffers**: 6% of its profile in stream, and no change in the rate.

**[Polling by what is due, and gathering floods](polling.md#polling-for-less).** The largest saving of CPU.

## Tried and dropped

| | Result |
|---|---|
| Six or eight lanes, not four | Fleet: 57–64, 60–71 and 63–73 thousand with four, six and eight (8 runs each). But p99 at 20,000 commits/s: 0.76–0.85, 0.96–1.55 and 0.86–1.91 ms, and CPU per write 540, 610 and 650 µs. The wait comes first. `--lanes` is there for those who differ. |
| One packet for each peer in a turn, while a shard is behind (`fa7e17b`, removed in `cc44871`) | Fleet: no gain with four lanes, −1 to +16% with more. The p99 at 45,000 commits/s was better in four pairs of six; at 20,000, worse in five. |
| At most 250 or 120 KiB to a connection in a turn, so that a lane reads and sends by turns | Stream: 801–844 MiB/s against 813–824. |
| Reads of 64 KiB, not 256, to stay in the cache | Flood: 132,000 against about 150,000. |
| glibc with huge pages | Flood: 140,000 against 129,000 and 149,000. |
| Thin LTO and one codegen unit | Flood: 153,000 and 164,000 against 149,000 and 152,000; fleet 57,000 against 61,000. Too little for slowing every test's build. |

## Not built

- **A type that spares the primary its second hash.** All hashing is now 3.6% of a shard, so it would save under 1%, and the
  second check also covers the time that the write spends queued.
- **Writing to the drive straight from the landing buffers.** The copy into an aligned buffer is 4% of a shard. Direct I/O
  needs it, so only drives on tmpfs would gain. So would a helper thread for their writes.
- **io_uring for sockets.** The time is in TCP and in copies. Entering the kernel was about 1% of a flood's profile, 2% of fleet's.

## What is left, and why the targets are missed

- **Deep is bound by fio.** Against `nbdkit null`, which stores nothing, the same job made 109,000 writes a second with fio's
  thread 99% busy. We make 76,000–123,000. We see no way to give that client 265,000.
- **Flood** (shards' shares): `pwrite` 20%, sending 12%, receiving 8%, the store's index, allocator and checkpoints about 17%, and
  a long tail. 265,000 a second would need 23 µs for all three copies, or more threads than drives. fio itself takes 13–19 µs
  of the 41 allowed.
- **Fleet** is bound by the four lanes, at 60–65 µs a commit, of which waking the client twice is the largest part. With more
  lanes it is bound by the shards, which then pay for about one packet for each message.
- **Stream** is bound by its one lane, about 850 µs for each MiB, nearly all in the kernel. Four times the queue depth gave
  nothing (860 against 910 MiB/s, on 8 cores). fio's socket holds only 208 KiB, so it and the lane seem to work mostly in turn.
- We never found why deep and read had fallen 10% since `first-working`. It is within what one build varies by. But reads made
  220,000 a second just after random writes and 423,000 on fresh drives, and that gap went with the new placement. So
  compaction running on after the flood is the likely cause for reads.
