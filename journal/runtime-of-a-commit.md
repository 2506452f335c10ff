# The runtime's part of a commit

## The problem

At `51c2451f` a lone commit took 2.5 times as long as a bare model of its hops over NBD, and 3.7 times over vhost-user. Part of that was
messages. This entry is about the rest: how threads wait, the allocator, TLS, system calls and large transfers.

## The roofline

On a virtual machine with AMD EPYC cores:

| | µs |
|---|--:|
| A TCP hop with TLS: polling; sleeping | 8.5; 59 |
| A Unix socket hop, polling | 3.9 |
| A system call | 0.2 |
| 4 KiB: cold copy; hash; AES; tmpfs write | 0.6; 0.1; 0.55; 1.1 |
| 1 MiB: the same | 64; 26; 125; 149 |

`testing/roofline` does only those things, and `scripts/bench-roofline` times it beside a real volume.

## How it was measured

Trial builds had switches that a script flipped in a running cluster, on 32 cores, with TLS and drives on tmpfs. Figures are medians
of three rounds, of 3 or 4 s for Harrowgate's load and about half a second for one volume.

- **Series A** was on `73e2573e`, on aged drives and a quiet host. Shards did not yet share fresh word.
- **Series B** came after that and after the lanes' scheduler, on drives that were less aged. **Its host was busy**: the floor's own p99 ran from 0.5 to
  22 ms. Use its CPU figures, and its waits with care.

## What each change gained by itself

| Change | Before | After | How measured |
|---|--:|--:|---|
| Memory goes back from a thread of its own, every 30 s | 177 `madvise`, 39,000 page faults | 0, and 16,500 | A gateway's workers, in four bursts of large reads; one run |
| Polling by the thread's own delay | 650 µs | 501 µs | A lone commit on five cores of an overloaded machine. The build also had the row above. |
| No pauses to gather a flood | 122,000 reads and 95,000 writes a second | 171,000 and 120,000 | A, one volume over vhost-user |
| Those pauses only in a lane that is under half busy, as shipped | 81,000 reads | 109,000 | B, likewise, together with the next row |
| A yield every 10 µs, and not after every look | 155 µs; 200 over NBD | 148; 214 | B, a lone commit. **Within the noise.** |
| Fat LTO and one codegen unit (`--profile dist`) | 8.10 busy cores, p50 377 µs | 7.65, and 341 | B, Harrowgate's load. Building both profiles at once took 7.5 minutes, against 1.5 for the plain one in A. |
| `send` and `recv` for `writev` and `read` | | | Not timed. The layer that they skip had 1.4% of a server's samples, and 2.3% of a gateway's. |
| A large frame is decrypted into its place, and is not moved as it grows | Four copies and a half | Three | Not timed alone |
| A vhost-user ring is looked up once for each answer | | | Not timed. Those look-ups had about 4% of a reading gateway's samples. |

Gathering still saves CPU where the servers are the limit, which is why it stays. Fifteen writers made 35,000 writes a second with it always
on, and 38,000 as shipped, for a fifth more of the gateway's CPU.

With polling off, a commit makes 29 system calls in the gateway and three servers: a send, a wait and a receive for each message, and two writes
for each drive. The cluster test `workers::` holds it to 30.

## Where that leaves the targets

**All of these are missed.**

| | Target | Measured |
|---|--:|--:|
| Harrowgate's load ÷ the polling floor: busy CPU | 1.5 | 1.6 (B) |
| The same: p99, with guests that poll | 1.3 | 2.5 (B's quietest round) |
| Cores for each server, spinning included | 2 | 4 |
| A lone commit ÷ the model: NBD; vhost-user | 1.25; 1.4 | 1.9; 2.4 (A, without LTO) |
| One volume over vhost-user ÷ the model: 4 KiB reads; 1 MiB reads | 0.6; 0.9 | 0.41; 0.48 (A, without LTO) |

The profile is flat. Of a server's turns, sends take 23%, receives 7%, early acknowledgements 4%, rustls 7% and tmpfs 6%. The rest is spread
over the replica, the store and the transport.

**Two cores for each server is not a matter of staffing.** Held to two workers, a process is over 80% busy, and p50 rose from 355 to 1,015 µs (B).
Four equal shards gain nothing from a third worker. The work must shrink first.

**vhost-user has the shorter commit, 117 µs against 135 (A), but floods are no faster over it.** With either, one volume's reads are bound by
its lane. Spreading a volume over lanes is the next step, and was not built.

## Tried, and not kept

| | Result |
|---|---|
| Workers pinned and always polling by default | In two rounds of B, no change. In the third, p50 and p99 fell from 295 and 1,231 µs to 170 and 465, and busy cores from 7.1 to 4.9. We cannot tell whether that was the pinning or the host. It is on offer as `--dedicated-cores`. |
| Huge pages for the heap, by `MADV_COLLAPSE` from another thread | 7.45 busy cores against 7.54 (B) |
| CUBIC for BBR; no probes for lost packets | 7.1 busy cores each, against 7.3, with two workers (A) |
| One io_uring for a thread's sockets | In the model, 88 µs against 81 |
| The gateway sends to all three copies | In the model, 78 µs against 81, for 80% more of the gateway's CPU |
| TLS records opened in place | Streams gained 12 to 21% with a record layer of our own, which we will not ship. rustls 0.23's unbuffered interface still copies each record, and cannot export the secret that our handshake needs. |

## Why a stream is slow after a flood

We counted the servers' requests for each block of a stream, on six drives that were 76% full, in two runs. Three blocks would be the least.

| | Write requests | Blocks written | Blocks read |
|---|--:|--:|--:|
| Just filled | 0.2–0.4 | 3.3–4.0 | 0.7–1.3 |
| After random writes of half the volumes' size | 0.7–1.0 | 3.8–4.1 | 0.5–0.8 |
| After twice their size | 4.5 | 4.9–5.0 | 1.4–1.7 |

A long flood uses up the empty segments, so the stream goes into holes of about one block, and compaction copies beside it. That is 1,150 requests
for each MiB, and our virtual disk serves one at a time, in 10 µs. It is the price of [a choice of placement](store-ageing.md), whose option B
is the cure, and it is unchanged.

**Why reads have ranged from 12,000 to 156,000 a second is not settled.** The pauses cost 30%, polling depended on the whole machine's load, and
reads that follow a stream share the drives with up to 0.3 writes each. We did not reproduce the lowest figure.

## What we got wrong

- **The first thread for memory gave nothing back.** `mi_collect` returns at once on a thread that has never allocated. Its unit test showed that.
- **mimalloc's `no_thp` does not forbid huge pages.** By its source, it only stops asking for them. A kernel whose setting is `always` may
  still stall a worker with one. Ours is `madvise`, so that is unmeasured.

## One release was still a worker's

`no_worker_gives_memory_back_after_large_transfers` once counted two calls of `madvise`. A trace of 80 runs showed 133 such calls, all just before the test began to count.
Memory that was freed before the delay was set kept its deadline of one second. It is now released at once.
