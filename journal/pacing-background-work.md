# A rebuild fetches one small piece at a time

## The problem

A drive that guests were using rebuilt two objects at once, 256 KiB at a step, and each step waited for its barrier. Commit p99
rose 1.9 times on disk and 4.8 times on tmpfs. Yet with 2 ms flushes the rebuild was slow, since both steps mostly waited.

One number did two jobs. What delays a commit is the bytes *in transit*: in the source's read, its socket and both threads. What
sets the speed on a slow drive is the bytes *waiting for a barrier*, and those delay nobody.

## What we built

Eight objects are under way, but only one fetches, and only 64 KiB. The other seven share a barrier. The turn is given up after
10 ms, so that a silent source holds up nothing else. An idle drive, and a catch-up that guests are waiting for, still fetch
256 KiB eight or sixteen at a time.

We first meant to space the fetches by a timer. Any fixed rate is too slow for fast drives or too fast for slow ones; a round
trip scales with both the drive and the network.

`scripts/bench-latency --only skewed,rebuild --rate 3000` on a quiet 8-core virtual machine, single runs. Those after the first
row had 1 GiB drives and ran for 2 s. Each cell is p99 before and during the rebuild in ms, and the server's rebuild in MiB/s.

| A fetch | Disk | tmpfs | 2 ms flushes |
|---|--:|--:|--:|
| Two of 256 KiB, as before | 2.1, 3.9; 591 | 0.6, 2.9; 780 | 4.8, 6.1; 187 |
| One of 128 KiB | 1.9, 3.1; 124 | 0.8, 2.1; 549 | |
| **One of 64 KiB** | 1.7, 2.9; 173 | 0.8, 1.8; 615 | 5.6, 6.4; 125 |
| One of 32 KiB | 2.8, 3.5; 119 | 0.8, 1.6; 377 | |

## What it costs

**Beside guests, a rebuild on this disk was 3.4 times slower.** That is a longer time with two copies, and we would not pay
it for less than the commit wait. Below 64 KiB the rebuild slows further and commits gain little. We expected slow flushes to
gain from the eight objects, and they did not: the bytes waiting for a barrier are the same 512 KiB as before.

[Release 1's waits](release-1-waits.md) has the present figures.
