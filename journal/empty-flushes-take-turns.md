# Empty flushes take turns

## The problem

On 24 machines, 2,000 commits a second for each server had a p50 of 83 ms, where the bare program had 6. Each volume tries to flush every 5 ms, and keeps a check
under way for as long as it does. So 133 volumes keep 133 checks in the network, whatever that can carry, and commits queue behind them.

## What was built

A lane lets 16 volumes at a time check for flushes that have nothing to save. The others wait in line. What counts as fresh word has not changed.

- Word from any of the volume's groups ends the wait, so the report of its next write does. That matters to Linux, which sends no second flush while one is out.
- A flush behind one that followed a write takes no turn, since it may have been sent for that write.
- A turn lasts at most 50 ms, so that stalled groups cannot hold them all.

| Weighed, and not built | Why not |
|---|---|
| Each volume rests in proportion to its last check's time | It slows a lone volume on a distant but empty network. |
| A window that is steered by delay | The same runs had just shown such windows [taking jitter for a queue](questions-for-the-whole-fleet.md). A fixed 16 never binds on a quick network. |

## What it gained

The same 24 machines and build, with 1,600 turns and with 16. Each is p50 / p99 of commits in ms, over 10 s.

| Commits a second, for each server | No bound | 16 turns |
|--:|--:|--:|
| 500 | 42 / 156 | 22 / 50, and 26 / **395** |
| 1,000 | 54 / 253 | 27 / 81, and 29 / 77 |
| 2,000 | 63 / 177 | 45 / 89, and 57 / 162 |

A server went on probation during the runs with 395 and 253. An earlier pair, on other machines and with the scheduler's gates open, gave 83 / 272 and 72 / **1,253**, with 136 takeovers in the second.
So the gain in p50 is steady, and p99 is mostly these machines' noise. It costs the empty flushes their wait in line, which we did not measure.

We had expected it to explain most of the gap to the bare program. It does not: with no empty flushes at all, the last row was 36 / 81.

## Attacked by a separate model run

It found no flush that succeeds without word or waits for ever. A new test fails the groups over, or cuts their power, while one is in line or has its turn.
But the planted `flush-shares-an-earlier-check` was no longer caught, since an empty flush now asks for nothing while a check is out. Its test now also runs behind a commit.
