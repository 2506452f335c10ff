# Founding a large fleet, and what else we profiled

## Founding

Groups are founded a hundred at a time, and each batch began by looking at all the groups so far. A manager now lays out an eighth as many as exist, and uses that plan for as long as the map's groups are those that it planned.
Those looks then add up to a fixed multiple of the groups. Each batch still looks at every drive, so a smaller quadratic term remains.

We had guessed that this was all. A profile at 300 servers then had the choice of standbys on top: eight drives of every rack were weighed for each group, though a copyset's eleven groups all come to the same two. They are now chosen once.

`holdfast-lab fleet --volumes 100 --attached 10 --gateways 1 --rack-failures 1` on 32 quiet cores, the builds in turn:

| | `99a67847` | `d4600bdd` |
|---|--:|--:|
| 38,400 groups healthy after, s | 40, 40, 37 | 31, 26, 24 |
| A rack's failover, ms | 554, 820, 463 | 515, 519, 1,509 |
| The longest wait of one proposal, ms | 250, 316, 180 | 220, 264, 486 |

That includes formatting 3,600 drives and starting the servers. We did not time the two changes apart.

The simulator founded 1,000 servers of 12 drives in 22.5 s of its own time, and nearly 17 minutes of a busy machine's processor. The old code had been given up after 15, so that shows no gain. We stopped the run before its cuts.

## A rack's failover

With 30 real servers, a killed rack's 768 changes cost the servers 1.5 ms of processor time each, the three etcd members as much again, and the managers 0.9 ms. That machine was very busy, and the figures include idle work.
The servers' part alone would take 32 cores 360 ms at full size. It is flat. The largest item, about a tenth, is that a closed connection visits every copy on the shard.
We changed nothing. A tenth would not meet the budget, and etcd's 7,680 writes can be spared only by keeping many groups in one key, which changes what is stored.

## A reload, and fifty snapshots a second

Both profiles are flat too: no function of ours has 2% of the workers' time. A reload opens 32,000 streams, each with a fence on three drives. Opening first those that a guest waits for would not help, since every volume flushes
all the time, and a flush needs all of its volume's streams. So the old process would have to [hand volumes over](a-fleet-short-of-time.md#a-reload-with-2000-volumes) a few at a time.
