# A rack's failover on one machine

## The problem

`holdfast-lab fleet` runs 300 real servers on one machine, kills a rack, and times the 7,680 changes to the map from the first proposal to the
last commit. The budget is 500 ms. At `e33b3c0` that took 441 and 468 ms, and after witnesses it took 958 and 1,942 ms. In the same run an idle
volume seemed to have gone from 44 to 120 KiB of a gateway's memory.

## The idle volume had not grown

The first figure was taken with 2,500 volumes on each gateway and the second with 250, and both include the gateway's 300 connections. With 250,
the old code gives 106 KiB. Like for like, with 2,500 volumes, it went from 37 to 43 KiB.

## What the failover was doing

We used 75 servers on 8 cores, which gives each the same share of a core, and compared the servers' logs with a profile of the whole machine.
Every core was busy throughout, for about 2.7 ms for each group. Nothing stood out in the profile, so the time was a matter of what waited for what.

**Part of the old figure was never counted.** The old code waited three ticks before it gave a dead server up, which is 300 ms with this
command's slow heartbeat. Its copies did their asking in that time, and then all proposed together. The new code proposes as soon as a
connection is refused, so the same asking falls inside the timed span.

| 75 servers, ms from the first closed connection | First proposal | Last proposal |
|---|--:|--:|
| `e33b3c0`, three failovers | 300 to 303 | 470 to 513 |
| With witnesses, five failovers | 3 to 18 | 74 to 602 |
| With all that follows, four failovers | 3 to 30 | 110 to 461 |

The rest was real, and is mended:

| Cause | What we did |
|---|---|
| A copy must hear from a standby before it proposes, and usually had no connection to one. A handshake is about ten turns of four threads, each of which queued for a core behind the groups that were already peering. | Each copy keeps a connection open to the standby in its own rack, or to both if it has none there. That is 14,000 more in the simulated fleet. |
| Handshakes used P-384, although the documents said X25519. rustls prefers it when it answers, whatever order it is given. | We offer only X25519 when we dial. Handshakes' share of the profile fell to about a third. |
| Proposals went to the manager in the dying rack, and were repeated only after a heartbeat. | A shard pings the managers when it proposes, and sends the proposals to another as soon as theirs hangs up or misses that ping. In a simulated fleet of 15 servers, the longest wait after a rack's cut fell from 371 ms to under 250. |
| Proposals came a few at a time, and each few made a transaction. | A manager gathers them, for longer the more it has just had, and for 20 ms at most. |
| A shard went through all its routes whenever one changed, and idle standbys were sent every change at once. | Both now wait for the next tick or report. |

[Copysets](copysets.md) make the first of these affordable, since eleven groups share each standby.

## What we got wrong

We first took it for a cost in processor time, and shaved the largest items. That left 300 servers at 0.9 to 1.2 s. What gave the cause away was
a run in which etcd happened to hold an election: with no new routes to act on, every proposal was out within 75 ms.

Our first rule for passing a manager over took the first answer to a ping as proof that the other two were dead, so every proposal was sent twice.

Our first fix for P-384 only put X25519 first in the list, and had a test that looked at the list. The next profile still had P-384 in it. The test
now looks at what a handshake agrees on.

## Connections that are not used

Failures used to leave connections open for ever, mostly from gateways that had asked a follower for the route. The transport now closes one that
has carried nothing for two minutes. Both ends are told that the link went down, as for any other break, so no new rule is needed for a message
that was just on its way.

## What is left

At 300 servers the figure is now 661 and 785 ms, so the budget is still missed there. [docs/scale.md](../docs/scale.md) has the rest.
