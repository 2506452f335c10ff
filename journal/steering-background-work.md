# Background work is steered by commits' delay

## The problem

[Members now change without peering](changing-members-in-an-epoch.md), but no commit wait had been timed on real processes. `scripts/bench-changes` does that.
These are three alternating runs of each build on a quiet virtual machine of 32 cores, where each server had one. The cells have the median and the range, in ms. "Before" is release 4 without steering.

| | 75f44bde | Before | The aim |
|---|--:|--:|--:|
| Calm p99 | 1.4 (1.0–1.5) | 1.4 (1.3–1.4) | |
| A rack's maintenance begins: p99 | 18 (13–20) | 2.7 (1.9–3.1) | 2.8 |
| Longest | 27 (23–27) | 6 (5–34) | 10 |
| It ends: p99 | 48 (45–57) | 8 (6–15) | 2.8 |
| Longest | 103 (96–127) | 20 (16–32) | 10 |
| A rack's return: p99 | 61 (17–63) | 7.6 (5.9–11) | 2.8 |
| Longest | 136 (49–148) | 19 (14–22) | 15 |
| A rack's cut: longest | 143 (141–161) | 136 (129–178) | 110 |
| The cut while 400,000 objects merge: longest | 782 (713–901) | 133 (128–139) | As without |
| The return then: longest | 1,417 (913–1,458) | 26 (22–63) | As without |
| Deleting 50 snapshots a second: p99 | 5.4 (4.4–7.2) | 4.9 (4.5–4.9) | 2.1 |
| A rebuild: p99, where calm is 1.0 | Not run | 4.6 (4.4–5.0) | 1.5 |

Half of the groups were whole 0.5 s after a return, and 90% and all of them after 0.8 and 0.9 s. With 75f44bde it was 0.7, 0.9 and 0.9 s.

So the pauses had mostly gone, and background work was the largest lasting gap. It [kept up a fixed rate](background-gates.md) for each drive. In the rebuild, each server's one thread sent
and received about 110 MiB/s beside its commits, and even the typical commit took 2.4 times as long.

## Options

| | |
|---|---|
| A lower fixed rate | It would slow idle threads as much as busy ones, and a full drive already takes 22 hours. Not built. |
| The source delays its answers | It sees its own guests. But it needs a queue of held questions, and must tell a catch-up's from a repair's. Not built. |
| Aim at a fixed delay | No one figure suits both memory and a 2 ms flush. Not built. |
| **Each shard compares delays with its own calm ones** | Built. It needs no message. |

A shard keeps two means of the small writes that it leads: of the last 32, and of those while it did no background work. It does the same for its fetches, since a server that has just returned leads nothing.
Every 10 ms it makes all its drives' work 15% slower if either is late, and otherwise 5% faster. The speed stays between a quarter of the old rate and four times it.
A merge on a shard that leads no commits keeps the old rate.
At the slowest, the calm mean creeps up to what is seen, so that a lasting rise in guests' load does not hold a rebuild there.

## What it gained, and cost

Three runs of each setting, in turn. "Before" is from the table above, which was another machine of the same kind, and its rebuild was half as large again.

| Commits and fetches may take | Before | **1.4 and 1.5 times calm** | 1.15 and 1.2 |
|---|--:|--:|--:|
| A rebuild's p99, in times calm | 4.6–5.0 | 1.7–2.2 | 1.5–1.9 |
| Its rate, in MiB/s over three drives | 255–320 | 53, 137 and 144 | 109–118 |
| Deleting snapshots: p99 in ms | 4.5–4.9 | 2.5–3.0 | 2.0–2.7 |
| The last merges then take, in s | 0.3–0.4 | 1.0–1.3 | 1.0–1.6 |
| A return's p99, in ms | 5.9–11 | 9.3–19 | 4.5–13 |
| It takes, in s | 0.9–1.1 | 0.8–0.9 | 0.9–1.4 |

**On a thread that is this busy, the rebuild is less than half as fast.** Low waits and the old rate cannot both be had there without fewer cycles for each byte.
The tighter setting averaged about the slowest rate, so we could not tell it from a fixed one. We chose the other, since a rebuild's speed is safety too.

We expected a return to gain most, because three drives share a thread there. It gained nothing. Its catch-up lasts half a second, and the end of a maintenance, which has even less to fetch, has the same waits.

The start of a maintenance, which fetches nothing, had a p99 of 2.9 to 18 ms in these six runs, and 1.9 to 3.1 in the first table's. We take that for the difference between two machines, but have not shown it.

## Ten times the volumes, and slower drives

Three runs of the row `rack`, with steering. The cells have the median and the range, in ms. The runs of 75f44bde beside them ran out of time, and gave no figures.

| | 480 volumes | Flushes of 500 µs |
|---|--:|--:|
| Calm p99 | 1.5 (1.5–1.7) | 3.7 (3.2–8.1) |
| Maintenance begins: p99; longest | 36 (7.9–55); 56 (23–103) | 9.2 (6.6–12); 18 (14–24) |
| It ends: p99; longest | 7.2 (7.0–8.3); 15 (14–17) | 33 (15–40); 48 (25–69) |
| The cut: longest | 246 (240–293) | 238 (233–360) |
| The return: p99; longest | 6.7 (6.3–19); 19 (17–41) | 27 (20–52); 60 (36–84) |
| Half, 90% and all of the groups whole again, in s | 0.9, 1.1, 1.3 | 1.0, 1.2, 1.4 |

So a handover and a cut both still grow with the number of streams.

## What is left

- A return's p99 is five to ten times calm. All 108 groups are invited, counted and handed back within half a second, and we guess that those bursts are the cause. It has not been traced.
- The one rebuild at 53 MiB/s is unexplained. Its last group finished well after the load had ended.
- That work speeds up where nobody feels it has been seen only in a test's model of a queue.
- A group already takes all its drive's slots until it runs out of objects, so nothing was added to finish groups in turn. Across a shard's drives they still overlap.
- Deleting a snapshot still moves its data.
- The cut is 25 ms over its aim. The witness is not prepared during the silence.
- Only the row `rack` has been timed with slower drives or more volumes.
