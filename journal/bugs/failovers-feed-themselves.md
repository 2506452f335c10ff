# Failovers that fed themselves

Two were seen on large fleets, and had no reproduction. The simulator's `strained` profile now plays both.

## Thousands of attaches at once

**How it showed.** When many volumes attached at once to servers that were short of cores, primaries moved for gateways that only seemed cut off. Each move
meant new streams and connections, and so more of the same. Hypervisors do just this when a site's power returns.

**The cause.** A gateway complained of any server that had not answered for 450 ms. The followers still heard that server well, so one of them took over.
Nobody asked whether the gateway heard anyone else sooner.

**The fix.** A lane now counts a silence only beyond four times what its other servers take to answer, by their lower median (`gateway/src/silences.rs`). Servers already judge
each other in that way. One server that is cut off does not raise the median, so that failover is as quick as before.

**Tests.** `failover::a_lane_is_slow_to_complain_of_a_server_that_is_no_slower_than_the_others` catches the planted bug `slow-servers-are-deposed`. In the
simulator, every gateway's messages are delayed by 0.5 to 1.5 s. Without the fix, primaries moved in 3 such seeds of 4. With it, they moved in none of 40.

**The attempt that failed.** At first every link counted towards the median. But guests that wait stop asking, so idle links kept their old, short delays, and a
seed of that story moved primaries again. A link now counts only while it owes an answer, or has just given one.

**The cost.** A gateway that is cut off from most of its servers, but not from all, waits up to 2 s longer before it is helped.

**What is left.** We have not repeated the storm on real machines. Slow streams still ask their followers for the route, every 100 ms.

## A congested path

A copy behind a full path was dropped as slow, caught up over the same path, and was dropped again. Since that was seen, primaries have learned to allow for a queue, catching up
yields on a congested path, and managers lead groups around a slow one. The story fills one path for 30 s, and demands that no group changes members more than three times, and that
p99 is back within twice the calm's after ten seconds. It passed before we changed anything, so we found nothing to fix, apart from
[a drive that escaped its rest](stalls-outlast-their-budgets.md).

## A thin link

In one run with 6 MB/s into one server of six, `status` named the server, but commit p99 was still 490 ms from 10 to 30 s later, against 1.1 ms in the calm.
[The guide](../../docs/operating/limping.md) aims for twice the calm's. We could not repeat that. The simulator's story of a link that is thin only inwards keeps to the aim.
With real processes in network namespaces, the server was left out after 3 s and no group changed again. p99 went from 97 to 183 ms, but the host was so busy
that this shows little. On a quiet machine, [six runs](limping-witnesses.md) with a link of that speed each kept p99 within 1.2 times the calm's.
The one bad run was on older code. [A likely cause](thin-link-is-waited-for.md) has since been found and fixed.

We then ran `scripts/bench-limps run --cases thin-link` 14 times on 32 cores with a load average of 25 to 115, which was all that we had. Eight runs were of `bee96b77`, and six had the next few fixes.
Each time the right server, and nothing else, was left out within 3.5 to 4.7 s, and no group changed members more than twice. **But five runs missed the aim of twice the calm's p99.**

| | Calm p99, ms | From 10 to 30 s, as a multiple of that |
|---|--:|---|
| A thin link | 19 to 500 | 0.2, 0.7, 1.0, 1.1, 1.2, 1.2, 1.5, 1.7, 1.9, 2.1, 2.4, 3.0, 4.6, 28 |
| No fault, five runs afterwards | 26 to 77 | 0.5, 0.6, 1.0, 1.0, 1.4 |

In the worst run the server was out after 3.7 s, but the four seconds of commits that had queued meanwhile had not drained half a minute later. The load does not wait for answers, and the host's load had just trebled. In the run with 4.6, p99 was
back at the calm's after 7 s, and then rose with no further change of members. So we put the misses down to the host, but the runs with no fault varied less, and we have not shown it.
