# An overload waits in the gateway

## The problem

When guests asked for more than the network carried, each stream kept up to 8 MiB on its way. The queue in front of the busiest server
grew to seconds. Pings waited in it too, so that server looked dead and was dropped. Its catch-up then added to the load, and the next
server became the busiest.

The simulator's `congested` profile shows it. Every server gets a thin link with an unbounded buffer, and guests offer half of the peak
rate, then twice it, then half again.

## What we tried

| | Seeds in which a copy was dropped |
|---|--:|
| Waiting longer for a peer when most peers are slow | 15 of 40 |
| And a window on each stream, which halves when its answers are late | 4 to 10 of 100 |
| And halving it as soon as a request is overdue, without waiting for the answer | 3 of 100 |
| And never calling a peer silent early while it is still talking | 0 of 100 |

The story itself was corrected between the rows, so they show a direction and no more. Its volumes at first used different servers,
which made "the peak rate" mean nothing, and left backlogs that no system could have drained in five seconds.

Patience alone failed because an overload is never even. One server's queue grows while the others answer at once, which is just what
a sick server looks like. The queue has to be kept out of the network.

## What we built

Work gives way in this order, by how much longer than usual things are taking:

| Delay | Who gives way | How |
|--:|---|---|
| 10 ms | Catch-up and rebuilds | A drive fetches one piece of 64 KiB in every other round trip to that source. The round trip is a ping's, so a slow drive is not mistaken for a full network. |
| 50 ms | Floods | Their streams' windows halve, down to one request. This is besides their [fair share](fair-shares.md). |
| 100 ms | Everything else | The same. |

We meant never to hold back a commit. But when commits alone are more than the network carries, some must wait, and waiting in the
gateway costs them nothing: with 100 ms of queue ahead, the link is never idle.

A write leaves the window once the copies hold it. At first it stayed until it was durable, and so slow flushes held back write-back
guests, whose writes were in nobody's way.

The delay is counted from the quickest recent request, so a cluster of slow drives keeps its whole window. Our first window grew only
while there was hardly a queue. A stream that had shrunk then stayed small for as long as the others kept the queue up, and its
volume starved. It now also grows by one request in each round trip, as TCP's does.

A lane also waits longer before it asks who leads, or sends its writes again, when all its writes are slow.

## On real TCP

`SHAPE="tbf rate 60mbit burst 64k limit 1m" scripts/bench-loss 0 --rate 550 --shape uniform --reads 0 --duration 12s` offers about
twice what one shared link carries. Each run had a 2-core virtual machine to itself or shared with a test.

| | Commits a second | Runs in which a primary was deposed |
|---|--:|--:|
| Before | 114, 127, 144 | 1 of 3 |
| With the windows | 232, 238, 239, 250 | 2 of 4 |
| And a roll call even when all is slow | 227 to 243 | 0 of 7 |

The link carries about 260 writes a second, so the rate now holds. The second row was a surprise. A shard waits longer when its median peer
is slow, but idle peers are never pinged, so they counted as quick. Now a late answer always starts a roll call, and the longer wait is
four times the median where it was three. [Later measurements](limping.md#everything-is-slow) give each server its own link.

## Not covered

Between separate machines, one run still replaced four primaries. Reads of snapshots and of a clone's parents have a fixed window. The simulated story has no rebuild running beside it; only a unit test
covers that rule.
