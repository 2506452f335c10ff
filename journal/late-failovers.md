# Why one failover in eleven was late

`stalls_stay_within_their_budgets` allows 10 of its 100 seeds to miss their targets: 30 ms for a killed server, and 150 ms for a silent server, rack or drive. The true rate was 8 to 10%,
so any change that dealt the seeds anew failed the test about one time in five. [We had blamed seals.](bugs/seals-double-the-wait-for-a-hung-drive.md) The test and its budgets are unchanged.

## The causes

Of seeds 0..600, 53 were late. We took each one's longest request from the trace, with the proposals and epochs during it.

| Late seeds | The fault | What took the time |
|--:|---|---|
| 19 | A killed server | All had flushes of up to 2.5 or 4 ms. A failover and the write behind it took three or four commits in turn, and up to two ticks. |
| 15 | A hung or slow drive | Each group on it waited a short silence of its own, from its own next write. A guest's request met two such groups in turn. |
| 12 | A silent server or rack | A follower began its short silence only when a gateway asked, although others had long been waiting for that server. |
| 7 | A server cut off, often one way | The same, or it was still talking, and so got the long silence. |

## The changes

1. **A source answers a pull that came too early.** The authority first reads back its own tail, and a follower's first question usually arrived meanwhile. It was refused, and repeated at a tick, 5 to 15 ms later. That hit fast drives too.
2. **A sync's last blocks share a commit with its activation.** Each pull waited for its blocks to be durable, which paces a long sync. The record that ends the sync lies behind them in the same journal, and is waited for. A tail has no such record, and still waits.
3. **A copy says how long its drive has left any group's write unsaved,** once that is 75 ms. Its primary drops it if that exceeds the short silence, and it is also an eighth of one behind with this group's write. A drive that saves every write within the short silence is treated as before.
4. **A server that a roll call named half a short silence ago gets half of one.** That sends no message, and nobody is given up without missing our own roll call. It also covers a standby on another shard of a dead server, which took 150 ms more.
5. **A stuck read sounds its group out after a quarter of the short silence,** and not after 50 ms.
6. **A proposal that names no witness is sent to another manager as soon as its own seems gone,** as others already were. In a cluster of three racks, it waited 110 ms for the repeat.

| Late seeds | 0..600 | 0..1500 | 7000000..7001000, not looked at before |
|---|--:|--:|--:|
| Before | 53 | | 97 |
| 3, and 4 for other shards' calls | 29 | | |
| 3 to 6 | 29 | 94 | |
| All six | 14 | 47 | 43 |

With the commit path's new core beneath them, another 1,000 fresh seeds (8000000 on) had 38. After the changes for overload, a third (9000000 on) had 46.
So the rate is about 4.2%, and the aim of under 4% is missed. At 4%, a new deal fails the test once in 450.

Each change deals the seeds anew, so a count of 29 is good to about 5 either way. The changes were not measured singly.

One seed in 1,000 or 2,000 still breaks the hard limit of 100 ms for a killed server, as one did before, with 182 ms. In the one that we traced, a guest waited 131 ms two seconds after the kill, with no failover under way. It had queued many writes to one block, and each took a commit of about 10 ms.

## What failed

- **One frame for each barrier does nothing here.** The simulator's drives are too small to gather writes. Making them gather gave 36 late seeds against 29.
- We expected 3 to 6 to be enough, since they removed the long waits. But most late seeds missed by under 15 ms, and it was 1 and 2 that helped those.
- Having each peer ping a server that a roll call names would start a roll call at each of them. Counting the other's wait as our own would let one call set off the next. Neither was built.

## News passed for an answer

Once members could change within an epoch, seed 99 stalled a guest for 1.19 s. The way from the gateways to one server was cut, and the way back was not. The balancer was moving a copy,
so that server's primary told the lane of two new routes, unasked. The lane took each for an answer, and began to count the silence again, just as followers were about to act on it.
A route from its own primary's server, and word of a handover, no longer count as hearing from it. Closed streams already did not.

## What is left

Of the 47, 28 are killed servers with slow flushes. A commit there takes about 9 ms, and some guests rewrite one block four times in turn, which misses 30 ms with no fault at all. Only a commit of one flush can mend that.
Ten are servers that were cut off, most of which could still send.

## The cost

A server that another shard has missed can be given up after 38 ms of our own waiting, though not before it has been unheard for 75. While a drive is held up, each of its waiting copies sends an ack at each tick, for at most 375 ms.
