# Congestion is not failure

## The problem

Offered 2 million commits a second, 300 servers stopped serving with no fault injected, and proposed 123,630 changes of groups. On one machine, 48 servers behind one queue of 1.5 Gbit/s did the same:
100,000 proposals, and the queue still full 110 s after the load had ended. [Earlier](overload.md) [fixes](bugs/failovers-feed-themselves.md) had each removed one storm, and were tested with a few lanes or a queue that never drops.

## The simulator first

The fleet simulator now has queues with limits on bytes and packets that drop when they are full, a model of TCP over them, managers whose work takes time, and guests that do not wait for one commit before the next.
The model of TCP has windows, timeouts that double, handshakes and the transport's limit of 1.5 s. It has no fast retransmission and loses no acknowledgement. The managers' times are assumed.

Unless a row says otherwise, each figure is one run of this, which offers about seven times what the wire carries:

```sh
holdfast-lab simulate-overload --servers 12 --drives-per-server 2 --megabits 190 --rate 12500 --duration 4s
```

Release 3 collapses there. With 24 servers, its first five seconds showed this:

- **The gateways' first windows were the cause.** Each link may have 20 small writes out before it has heard anything. Over 576 links that is a second of the wire, for a queue of 90 ms. A quarter of all packets were dropped, and 379 connections broke.
- Gateways sent 39,709 writes, and primaries passed on 5,450 copies. Most writes found their group in a peering, and were sent again.
- Of 658 proposals, 250 were takeovers and 231 dropped an absent copy. Only 32 followed a gateway's complaint.
- Once it had begun, the reaction filled the wire by itself: closed streams, openings, routes, polls, enrolments, and a lane's whole report for each stream that opened.
- Even at a third of what the wire carries, checks for empty flushes took nearly all the rest.

## What others do

Ceph lengthens its grace for a daemon that has been laggy, wants reports from several hosts, and stops marking daemons down below a share of the cluster. Lifeguard lengthens a member's own timeouts when its probes go badly.
We read those two. From memory, FoundationDB's ratekeeper sets one rate for the cluster from its longest queues, and the work on metastable failures says to remove the effect that sustains one, and not its trigger.
We took no central rate: it would put the managers on the path of a commit, and need their messages to cross the very network that is full.

## What we built

**[One funnel for each lane](../docs/design/sharing.md#the-funnel).** A window over all links has one difficulty: writes that wait for a dead server would fill it within milliseconds, and a slow server's answers would narrow it.
So an answer frees the places of all that left before it, and only such answers steer. That takes no list of servers and no median.

**[Two silences](../docs/design/protocol.md#noticing-silence).** One connection can be stopped for seconds by a few losses in a row, but all of a server's cannot. So the first is borne for 16 times the common delay, and the second for 4.
A slow copy, a late one in a peering, a broken connection and a gateway's complaint each had a fixed or nearly fixed limit of its own, and now go by that delay. A dial that times out no longer passes for a refusal.

**Questions back off and are shared.** Pings and a lane's news are spaced by the delay. Rumours about one shard share a ping, where each group used to poll three or four drives.

## What each gained

| | Proposals, for 192 groups | Guests' writes and their copies, of the wire | Drained, s | What the unanswered writes needed, s |
|---|--:|--:|--:|--:|
| Release 3 | 1,339 | 0% | Not in 25 | 10.7 |
| The silences and the backing off alone | 13 | 9% | 22.5 | 10.3 |
| The funnel alone, first 64 units wide, behind a queue of 2 s | 0 | 78% | 10.8 | 8.7 |
| Both | 0 | 80% | 10.3 | 8.5 |

The funnel is enough while it keeps the queue from dropping. These were harder. The second and third columns are earlier builds, whose funnels began at 64 units and narrowed to 8.

| Proposals | The funnel alone | And the two silences | And backing off, as it is now | Now: of the wire; drained ÷ needed |
|---|--:|--:|--:|---|
| 2% of packets lost besides | 13 | 0 | 0 | 78%; 1.2 |
| A queue of 5 ms | 1,146 | 0 | 0 | 67%; 1.4 |
| 40 Mbit/s, and 2,000 commits a second | 322, and never drained | 334 | 0 | 41%; 1.4 |
| 4,000 packets a second for each machine | 303 | 0 | 0 | 501 commits a second, from 196 |
| One server behind 20 Mbit/s, and all behind 400 | 66 | 48 | 64 | 69%; 1.2 |
| A queue of 2 s | 0 | | 0 | 80%; 1.2 |
| 24 servers and 375 Mbit/s | 0 | | 0 | 81%; 1.2 |

The third column also leaves silent peers out of the median. At 40 Mbit/s most had not yet answered once, and so had counted as quick. We did not try those changes apart.
The server behind 20 Mbit/s is late while no other is, so it is rightly left out. But some of its copies are let back and dropped again.

**A server that goes dark in the overload** had all its groups serving again after 1.04 s, and after 0.71 s among 48 servers. The aim was 1 s. The silence takes 0.4 s, and the rest is a takeover's round trips through the queue.

## 150 servers

Each has one drive and a gateway, and they are offered 310,000 commits a second for 2 s behind 4.7 Gbit/s. One server goes dark half way. In both runs the proposals were about as many as that server's 32 groups.

| The queue's packets a second | Proposals | Failover, s | Of the wire | Drained ÷ needed |
|--:|--:|--:|--:|--:|
| 10 million | 36 | 0.66 | 78% | 1.2 |
| 1 million | 33 | 1.00 | 26% | 2.4 |

In the second, pings, challenges and roll calls were 44% of the messages under load. A roll call asks every peer, so it grows with the fleet. In an overload it should ask a sample.

## Real processes

Servers, gateways and generators ran on one busy machine, behind one queue of 16 MB. Each row is one run. Every read was right.

| | Proposals | Generators that gave up | Commits a second | Their data, of the wire |
|---|--:|--:|--:|--:|
| 12 servers, 375 Mbit/s, 25,000 offered for 20 s. The funnel was 64 units wide at first, and grew only when full. | 5, none of them a drop | 0 | 3,069 | 80% |
| The same as it is now, for 10 s | 0 | 0 | 2,990 | 78% |

**The second run still failed.** Three of its twelve `verify` guests had no write succeed before they were stopped, and so verified nothing. We have not found out why.
A volume's share was about two small writes a second, and work that is not prompt gets a quarter of that, so we suspect that larger requests wait too long. In the first run the load began up to 6 s after those guests.
The 48 servers have not been run again, and release 3 was not run at this size.

## What failed

| Tried | What showed |
|---|---|
| Steering the funnel by the median link's delay too, to see losses | Behind the queue of 5 ms, commits rose from 798 to 1,250 a second. But losses hardly fell, there were 21 proposals, and slow servers could then narrow it. Not kept. |
| Half the allowed delay | A failover was 0.25 s quicker, with a narrower least window besides. The funnel would then bind before the links' gates, which know about classes. Not kept. |
| Growing only when it is full, as other windows do | It was in the way in the calm. At 32 units, steady volumes' p99 in a surge rose from 48 to 56 ms. At 64, commits beside a new flood waited 4.6 ms and not 1.1. Growing from a quarter full passed both tests at every first size from 32 to 96. |
| A check that waits for the funnel counted as no work | Its stream seemed well, forgot its pauses, and reopened for ever without any time passing. A test of empty flushes hung. |

Charging prompt work a quarter did not mend the surge's p99, as we had guessed it would. It stays so that an earned rate still means something in the funnel's line. No test shows that.

## What is left

[The next entry](sharing-a-full-network.md) deals with the starved guests, losses, long paths, roll calls and a site's return, and lists what remains.
