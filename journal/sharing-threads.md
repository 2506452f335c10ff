# Threads that follow the load

## The problem

A thread that [polls](polling.md) takes a whole core, however little it has to do. Every shard and every lane had a thread of its own, so
5,000 commits a second kept more than eight cores busy. We wanted a process to poll on one thread until that thread is half busy, and only
then to use more.

## A regression on the way

The gateway's CPU for each write had risen by 29% when the transport began to [probe for lost packets](lost-packets.md). The probing itself
is cheap. But its timer wakes a thread once or twice after each message, and the polling rule took every wake-up for the end of a wait.
One long wait thus looked like three short ones, which made polling seem worth while, and each wake-up began a new spell of it.

Now only a guest's work ends a wait. On a quiet 8-core virtual machine, with four lanes, drives on tmpfs and 5,000 database commits a
second, three alternating runs of 8 s gave the gateway these cores:

| `e33b3c0`, before the probes | With the probes | With the fix, `a2f8303` |
|--:|--:|--:|
| 1.45–1.50 | 1.55–1.60 | 1.30–1.34 |

The regression is smaller here than on 32 cores, because eight cores often leave none to spare for polling.

## Options

- **Move drives between shards, or volumes between lanes.** Fewer shards would also mean fewer connections and larger batches. But routes name
  a drive's shard, so every move would be a small failover. Not built.
- **Let only one thread poll, and have the others sleep.** The sleepers' drives would be as slow as with no polling at all, and a commit
  waits for the slowest of three. Not built.
- **A shared queue of ready loops**, as in a general-purpose executor. It needs a system call to re-arm each loop after each turn, and under a
  flood the loops would wander between cores. Not built.
- **Keep the shards and lanes, and move each whole from thread to thread.** Nothing outside the process can tell. Chosen.

## What we built

`crates/process/runtime/src/workers` has a thread, called a worker, for each loop. The first few are at work, the loops are dealt out to those in
turn, and the rest are parked. Ten times a second each loop reports how much of the time its turns took. The number at work is the least for
which no worker with several loops is too busy. It rises at once, and falls after a calm second. A process starts with all of them, since
that is when its drives are recovered.

"Too busy" leaves half a core free among the workers: half for one, three quarters for each of two. A loop that is flooded therefore gets a
worker to itself.

Two things had to change for this. A guest's memory is guarded against SIGBUS by a table that was private to a thread, and now belongs to the
process. And heartbeats had to stop counting as load, because those of four shards together would have kept an idle server polling.

## How much room to leave

A quiet 32-core virtual machine, with TLS on, in runs of 5 s. Each cell is commit p99 in ms, and then the cores that the three servers and the
gateway used. The rows on tmpfs have two runs, and the others one. The managers' bursts of work, mended since, are in every p99.

| | A thread for each loop | **Half a core free** | A quarter free |
|---|--:|--:|--:|
| Databases at 5,000 a second, on disk | 6.8; 9.4 | 6.8; 7.9 | 6.8; 6.9 |
| The same on tmpfs | 3.3–3.5; 8.2 | 3.1–3.3; 6.9–7.5 | **4.1–5.2**; 4.0–4.5 |
| 20,000 writes and 80,000 flushes, with 12 shards in each server | 3.2; 19.7 | 2.2; 13.0 | 2.4; 10.7 |
| The same with `--poll 0s` | 2.9; 12.5 | 3.0; 10.2 | |

**We had guessed that the eight cores were nearly all spinning. They were not.** With TLS, and appends of 20 KiB to aged drives, that load
keeps each server more than half a core busy with real work, so the rule rightly gives it two workers. Leaving only a quarter of a core free
would meet our target of 4.5 cores on tmpfs, but it raised p99 by up to two thirds, and the commit wait comes first. The saving is
larger for servers with more shards.

**Loops are shared only while the workers can poll**: not with `--poll 0s`, and not on a machine that has no cores to spare. The last row shows
that this gives up a saving of 18%. But a worker that sleeps for several loops needs one more system call for each wake-up. And on eight cores, which
Harrowgate's load overwhelms, shared loops had a p99 of 8 to 10 ms where a thread for each had 6 to 8, for 8% less CPU.

## The price

At a very light load, sharing can cost CPU. One worker hears all its loops' requests, so it starts to poll at a rate at which none of them would alone.
At 300 commits a second on disk, three servers used 1.2 cores in all, against 0.8 or 0.9 before. It is never more than one core for each.

A turn that takes long now delays the worker's other loops too, and a worker that is stuck in the kernel stops them all. To the rest of the
cluster that is a silent server, which it already survives.
