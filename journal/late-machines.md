# Machines that are always late

## The problem

On borrowed machines a commit's p50 was about ten times the bare program's, and its p99 was seconds at loads that the fleet could carry. We timed each part of a commit, and switched each wait off in turn.
The trials are 5f8c2ed04 and bcd5e24b2. Hosts took up to four of a machine's six cores, so only compare the rows of one table. Each row is one run of 10 s.

## Where a typical commit's time goes

24 machines each had a server of one shard, and were offered 2,000 commits a second each. The bare program's p50 was 10 ms alone, and 13 when run lightly beside that load.

| | Commit p50, ms | A write | Its flush | One round trip between servers |
|---|--:|--:|--:|--:|
| As built | 65, 69 | 29 | 29 | 13 |
| No gaps between packets | 59 | 25 | 27 | 11 |
| And no gates | 58 | 25 | 26 | 10 |
| And no waiting for another stream's check | 67 | | | |
| And word that may be 900 ms old, which is unsafe | 34 | 24 | 3 | |
| No gaps, and no empty flushes | 63 | 26 | 28 | 11 |

**A commit is five round trips, and each takes twice the bare program's.** The write is two. Its report is then older than 2 ms, so the flush needs a check, which is two more, and often waits for the last one to end.
A round trip is slow because the server's thread never sleeps: it ran for 0.86 of a core and waited for one for 0.12. Its profile is flat, with 45% or so in the kernel, and no function above 6%.
We had guessed at the gaps, which cost a tenth.

The gateway could hail a group's three shards itself, which would make the check one round trip. We did not build that. Where a write takes under 2 ms no check is needed, and for empty flushes it would send six messages in place of two.

## Where the slowest commits' time goes

They waited for their share. One pool of 15 such machines, with three shards each, was offered 100,000 commits a second. The bare program carried them all, with a p50 of 30 ms and a p99 of 1 s.

| | Carried, in 1,000s | p50, ms | The longest request, s |
|---|--:|--:|--:|
| As built | 75, 66; earlier 73, 74 | 313, 371 | 16, 17 |
| The funnel goes by the quickest of 16 answers | Earlier 65, 79 | | 14, 13 |
| No funnel at all | Earlier 76 | | 14 |
| A link allows for the delay that all links meet | 69 | 618 | 13 |
| For twice that | 83 | 241 | 15 |
| Twice that, and the funnel never holds its queue short | 95 | 165 | 4.9 |
| **Twice that, and the quickest of 16** | **97** | **137** | **3.3** |
| All three | 97 | 164 | 3.9 |
| No funnel, and no links' gates | 88, 97 | 344, 154 | 5.8, 0.5 |

We first blamed the funnel alone, but most requests stood at their link's gate. That allowed 45 ms, whatever the other links took. With a mean just over that it fell to three requests, and sending less shortened nothing.
Once the links were open, the funnel did the same. A wide one goes by its quickest answers, since the others are overtaken. A narrow one has too few under way for that, so it went by their mean, and stayed narrow.

## What was built

- The funnel steers by the quickest of its last 16 answers.
- A link's queue is counted from twice the delay that the funnel has seen for about a second, up to 50 ms. With the present delay, as in the trial, a network that shrank got a queue of 137 ms. With no limit, overloaded drives lost a copy for being slow.
- A funnel whose answers are all late first narrows to what is in use, since it has grown ahead of the need.

In the lane's own test of this, p99 fell from 4.9 s to within a quarter of the 117 ms that it takes with no scheduler.

## What is left

If even the quickest writes take over 50 ms, and they vary, the funnel still narrows to almost nothing. The same test shows that with a round trip of 24 ms and 22 of jitter each way.
