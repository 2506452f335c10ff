# Sharing when answers are slow

## The problem

[The scheduler](one-scheduler.md) failed wherever answers took a few milliseconds. In `bench-host`'s day the worst database's p99 was 1,319 ms. On six machines with round trips of 2 to 11 ms,
2,000 commits a second for each server had a p99 of 8 s, against 8 ms before there was a scheduler. There were two causes.

- **Waiting demoted.** A flow was judged by what it had outstanding, which is its rate times its wait. A log that had waited made a larger append, was taken for a flood, and waited more.
  A log that wrapped round was not known at all, and stood behind its own checkpoint.
- **Any delay passed for a queue.** It was measured from the quickest answer. Jitter and busy event loops delay nearly every answer, so links' windows fell to half a request, which shortened nothing.

We found the first by logging each request's class and each refusal, with the day on four crowded cores. [The design](../docs/design/sharing.md) has the present rules.

## What each change gained

Single runs of 3 s on a quiet 32-core virtual machine, with one switch turned at a time in `ab27c174` and `d96d24b6`. One stall of 30 ms decides such a run's p99. So most figures here are the
**typical** p99: the median of those of each tenth of a second.

| Change | Without | With | Kept |
|---|---|---|---|
| A turn serves one bulk guest each way | Beside 40 scans 4.1 ms; 8 loads 4.7 | 3.1; 3.4. Another run without it had 3.0 and 4.9. | Yes |
| The lane's bulk window stays near its guarantee | 3.1 ms and 2,731 MiB/s; 3.4 and 786 | 1.5 and 1,869; 2.0 and 596 | Yes: a smaller allowed delay |
| Appends counted, logs followed round, a second earned rate, and checkpoints as bulk | Calm day 4.7 ms | 2.4; with the first alone, 3.2 | Yes |
| The same, in the day | Worst database 71 ms | 63 to 449 ms: links' windows still collapsed | |
| Delay measured from the usual time; a short queue only in an overload | On 6 machines, the collapse above | In virtual time with that jitter, p99 57 ms, as with no scheduler | Yes |
| No large request is busy; logs outlast busy pages; busy work is allowed less delay. On four crowded cores, at 1,000 commits a second. | Day 2,000 to 2,500 ms | 53 to 164 ms | Yes |
| A gate on each link for bulk work, likewise | 1,400 to 1,900 ms | 2,000 to 2,500 ms: no gain, while a boot storm passed for busy | Yes: a commit no longer waits out a bulk piece's rest |
| Staging a large write 64 KiB in each turn (`7a980403`) | 8 loads 2.0 ms; bursts 0.8 | 2.1 and 2.7; 0.9 and 1.0 | No |
| Calling all workers after 10 ms of a flood (`8a895b5b`) | 40 scans, whole p99 2.3 ms | 2.1 and 2.6 | No |
| Regions grow and shrink in steps; the table of descriptors is grown at the start | Calm, longest wait 8 to 21 ms | 1 to 14 ms. Not timed apart. | Yes |

## Figures

Commit p99 in ms, from `scripts/bench-host --seconds 3 --spin` at `d96d24b6` on a quiet 32-core virtual machine. Each is a **single run**, and includes the neighbours' start. The days give the worst database's.

| Beside | NBD | vhost-user | Slow drives | Floods on other gateways | The floods' MiB/s in the first |
|---|--:|--:|--:|--:|--:|
| Nothing | 0.8 | 0.6 | 2.0 | 0.7 | |
| 16 scans | 1.7 | | | | 2,045 |
| 40 scans | 2.6 | 3.5 | 3.5 | 4.0 | 1,819; alone 2,759 |
| Bursts of reads | 1.4 | 1.0 | 2.4 | | |
| Bursts of writes | 1.8 | 1.3 | 3.1 | 1.6 | |
| 8 loads | 5.5 | | 8.7 | 5.6 | 571; alone 1,050 |
| A calm day | 8.0 | 6.3 | | | |
| A day | 29 | 12.4 | | | 489 |
| A day with a rack lost | 782 | | | | 368 |

The days over NBD are from `0fd52ab1`. So is one run of `scripts/bench-overload --seconds 10` at 1.3 times what the network carries. Goodput and the steady volumes' rate were 100%.
Their p99 was 155 ms, and 79 after the first second.

## Telling an overload from a slow path

| Rule | What showed |
|---|---|
| Hold the queue to 8 ms and not 4 | Steady volumes' p99 in a surge was 55 to 59 ms, over its limit of 50 |
| Give up if no answer is quick | In a true overload none is: the guarantees alone queue 11 ms. p99 was 83 to 96 ms. |
| Give up at once if what is carried falls by half | On real sockets one dip ended it. The longer queue then seems to have lost packets, and p99 was 4 s. |
| Give up if it stays under a third | Kept. A false alarm costs work that has earned no rate about a second. |

## Wrong guesses, and what is left

- We took a stall of 27 to 48 ms in one lane, as 40 scans start, for the kernel growing the table of descriptors. It still shows in three runs of six, and with the guests on other cores.
- Calm days vary: over NBD the worst database had 29 ms in one, beside 35 in its day, and 8 in the next, beside 29. Why it falls 700 ms behind when a rack is lost is not known.
- A guaranteed *rate* for bulk work fed on itself where that rate was more than the machine had.
- Servers still schedule nothing. With the floods on three other gateways, the typical p99 beside 40 scans was 2.1 ms against 1.9 on one, and beside 8 loads 4.1 against 2.7.
  So their advice gets most of what a scheduler there could. It would still be needed against a gateway that ignores them.
