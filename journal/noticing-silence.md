# Noticing silence sooner

## The problem

A silent server or drive stalled guests for about 430 ms, and a killed server for 44 to 59. Nearly all of that was fixed timers, chosen
so that the busiest machine we could imagine would not be dropped. A healthy server answers in well under a millisecond.

## Options

**Shorter fixed timers** would drop healthy servers whenever a machine or the network was busy. Not built.

**An accrual detector**, as in Cassandra, fits a distribution to regular heartbeats. We have [none](heartbeats-on-demand.md), and the delays
that matter are rare pauses, which a mean and a variance do not predict. Not built.

**A limit from the longest recent delay, and a second opinion.** We built this. [docs/design/protocol.md](../docs/design/protocol.md#noticing-silence)
has the rules. The limit is eight times the longest delay seen lately, so a machine that has been 60 ms late in the last few seconds is
treated just as before. The second opinion is a roll call of the shard's other peers. It rules out the three innocent explanations:

| If | Then the fault may be |
|---|---|
| Other servers do not answer either | ours, or the whole network's |
| Another shard of the same server answers | one busy thread, or one connection that waits for a retransmission |
| The peer is still sending to us | a queue in front of it |

In each case the old, long limit applies. The third rule came last: the simulator's [overloads](overload.md) deposed a busy primary in 3
seeds of 100 without it. The others' answers must also be as quick as usual. At first any answer counted, and the first few to come
through a queue that delayed everyone could convict the rest.

A killed server needs no timer at all. Its kernel refuses the redial, which a single broken connection never does.

## Measured

The longest stall in the simulator's `stall` profile, seeds 1000 to 1399, in ms of virtual time. Its etcd takes up to 20 ms, and its
drives up to 4 ms for a flush.

| Failure | Median | Worst |
|---|--:|--:|
| Server killed | 12 | 22 |
| Server frozen, cut off or without power | 100 | 440 |
| Drive hung, or slow by 200 ms or more | 100 | 554 |
| Rack without power | 100 | 328 |

The worst cases that we traced were mostly faults in the middle of a change of primary. A new connection, or a copy that is syncing, gets
the long limit, because a handshake or a sync may rightly be slow.

On real processes, `holdfast stall --rate 1000 --tries 4` ran each whole cluster on one noisy 2-core virtual machine, where delays
of tens of milliseconds are common and so lengthen the limit. The median and the worst stall were 90 and 94 ms for a killed server,
233 and 253 for a silent drive, 215 and 513 for a silent server, 155 and 432 for a silent rack, and 263 and 373 with etcd's leader in
it. [The later measurements](limping.md#something-fails) include a quiet machine, where a killed server costs
15 ms and a silent one 108.

## Asking the others

The roll call showed that the others were there, but not that the suspect was gone. With one shard on each server, a single connection that waited
200 ms for a retransmission looked just like a dead server: under 0.3% loss on a kernel without a short timer, a group changed members three times in a minute. So
a roll call now names the missing servers, and each peer says how long ago it heard them. In the same test, on a larger machine, nobody was dropped.

SWIM has the peers ping the suspect. We only ask what they have heard anyway, because each ping would start a roll call of its own, and a dead server would then cost messages
by the square of the fleet. On an idle cluster they have heard nothing, and the rule is as before.

We thought of lowering the margin from eight times the longest delay to four, since that is the whole stall on noisy machines. We did not try it. If delays have a tail
that falls with the square, it would give up on healthy servers four times as often.

A killed process closes its sockets only after the kernel has freed its memory. We have measured small servers only. One with tens of gigabytes may look silent rather than killed.

## What it costs

A server or drive that pauses for 75 ms out of a clear sky is now dropped, where it used to have 400. It catches up and is counted again,
and a witness stands in meanwhile.

A path that is broken only between a gateway and a primary still takes about 570 ms, since nobody can check a gateway's
word. If the balancer meanwhile hands a group to a drive behind the same broken path, a request waits for two such moves, and breaks the
budget of a second. That happened in 1 of about 2,900 seeds, and is not mended. Another seed showed a second gateway's complaint restarting
the first one's clock, which is.
