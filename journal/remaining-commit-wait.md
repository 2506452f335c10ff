# Looking for the last quarter of commit p99

## The problem

With [the checkpoints and the managers' connections mended](checkpoint-steps.md), commit p99 on tmpfs was still 1.62 ms, against 1.28 at `e33b3c0`.
[The performance page](release-1-speed.md#after-the-paged-index) has the load and the command. We suspected [shared threads](sharing-threads.md) first,
and then the pacing of bursts, compaction, discards and FUA.

Two suspects needed no trial. A drive that is a file takes no discards, and a local server with two drives has two shards, as it had before.

## Switching the suspects off

We patched `6087597` so that each suspect could be switched off in a running cluster, and did not keep the patch. On a quiet 32-core machine we aged a
cluster as usual, and then measured each variant on it for 7 s. We did that three times in different orders, alternating with clusters of `e33b3c0`,
which were measured three times each. The managers were frozen with SIGSTOP.

| Commit p99, ms | First cluster | Second | Third |
|---|--:|--:|--:|
| `e33b3c0` | 1.10, 1.36, 1.19 | 1.34, 1.31, 1.22 | 1.30, 1.19, 1.68 |
| Nothing switched off | 1.50 | 1.32 | 1.53 |
| A thread for each shard and lane | 1.31 | 1.26 | 1.68 |
| No pacing of bursts | 1.63 | 1.34 | 1.59 |
| No compaction | 1.50 | 1.60 | 1.88 |
| **The managers frozen** | **1.22** | **1.14** | **1.41** |
| All four together | 1.27 | 1.28 | 1.39 |

Of the single changes, freezing the managers was the best in every cluster, and brought p99 back to that of `e33b3c0`. It also made the load generator
more punctual, although that is another process: its lateness at p99 was 0.17 to 0.24 ms, against 0.23 to 0.30 with nothing switched off.
So our guess is that the managers' short spells of work take a core from whichever thread is on it. We have not traced that. They use about 4 µs of CPU
for each write, where they used 2.

These runs are short, and the old commit's own range is as wide as the difference that we were looking for. They are a lead, and no proof.

## A fix that did not help

A thread for each loop was better in two clusters of three. So we tried calling a second thread when the first is a quarter busy, instead of half.
We also tried that with polling threads that do not yield their cores. This was on `488809c`, with two runs of 5 s for each variant on each of three clusters.
The machine's host was busy during the second cluster, so its runs are shown apart.

| Commit p99, ms | The four quiet runs: median (range) | The two noisy runs | The servers' CPU in the quiet runs, µs per write |
|---|--:|--:|--:|
| `e33b3c0` | 1.20 (1.07–1.72) | 1.55, 1.65 | 929–935 |
| Unchanged | 1.47 (1.22–1.65) | 1.63, 2.61 | 551–912 |
| A second thread at a quarter busy | 1.46 (1.42–1.50) | 1.42, 2.50 | 906–918 |
| The same, and no yielding | 1.48 (1.17–2.05) | 1.56, 3.01 | 908–922 |

It cost CPU and bought nothing that we could measure, so **we changed nothing**.

## What we got wrong

- **We took three runs on 8 cores, of 1.11, 3.79 and 4.13 ms, for two modes of the new code.** On two such machines, twelve runs of 8 s at `e33b3c0` ranged from
  0.68 to 10.6 ms, and nine of the new code from 0.91 to 2.10. Runs with suspects switched off were no better, and one reached 15.8 ms. In every run over 3 ms the load
  generator was itself at least 0.6 ms late at p99, against 0.1 to 0.2 in the good ones. Those machines cannot settle this question.
- **We expected shared threads to explain the slower flood too.** The cluster that aged with a thread for each loop took 120,000 writes a second, the one
  without compaction 118,000, and the unchanged one 126,000. `e33b3c0` took 136,000 to 148,000.

## What is left

- Trace what the managers do under a steady load, and which threads wait for them. Then measure with the managers on cores of their own.
- FUA was switched off only on 8 cores, where three runs gave 1.34 to 1.58 ms, which is inside the noise. The new placement was not switched off at all.
- We did not look at [the waits of 60 to 106 ms](checkpoint-steps.md#what-is-left) at 60,000 commits a second.
