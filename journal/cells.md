# Fewer groups for each volume, and no cells

## The problem

In the simulated fleet of 300 servers, 1,000 gateways and 40,000 volumes, there were 681,000 connections, nearly all of them nearly idle.
When every volume flushed and none wrote, each server handled 11,600 messages a second. The aims were 200,000 and 3,000.

Both figures come from one product. A gateway has 40 volumes, each volume had 16 groups, and a gateway needs a connection to the primary
of every group, and a recent liveness proof from it. So each gateway talked to about 590 of the 3,600 shards.

## The options

There are two ways to make that product smaller.

- **Cells.** Divide the fleet into cells of about 60 servers, four from each rack, and keep all of a hypervisor's volumes in one. A gateway
  then has only 720 shards to choose from, so many of its groups share a primary.
- **Fewer groups for each volume.** With four, a gateway has at most 160 primaries, wherever its volumes are.

A cell whose volumes all stay inside it is just a cluster of its own. So we did not have to build cells to learn the best that they can do.
We simulated one cell with the shipped code, and multiplied its connections by five:

```
holdfast-lab simulate-fleet --servers 60 --gateways 200 --volumes 8000 --copysets 0 --fewest-groups-per-volume 16    # and 4
```

| At 300 servers | Connections | Messages a second for each server, while flushing | With a fifth of the volumes outside their cells |
|---|--:|--:|--:|
| As it was: 16 groups, no cells | 681,000 | 11,600 | The same |
| Cells, 16 groups | 459,000 | 4,900 | 531,000 connections |
| Cells, 4 groups | 169,000 | 1,970 | 177,000 connections |
| **No cells, 4 groups** | **181,000** | **1,980** | **The same** |

The first two columns are simulated. The last is calculated: a gateway's eight volumes outside its cell share almost no primary. The last three
rows all have [copysets](copysets.md) and the better liveness proofs that are described below. None of them has the 14,000 connections to
standbys that [came afterwards](a-racks-failover.md).

## What we chose

**Four groups, and no cells.** Cells alone miss both aims even at their best. Beside four groups they save 7% of the connections, and only
2% once live migration has carried a fifth of the volumes elsewhere. For that we would have paid a good deal:

- A volume is created before anyone knows which hypervisor will use it, so every caller would have had to give a hint.
- Each cell can fill by itself, and a group cannot move to another cell without pulling its volumes apart.
- A lost server is rebuilt inside its cell, which puts five times the traffic on each of those servers' links.
- Growth, drains, clones and `map rebuild` would each have needed a rule for cells. As it is, none of them has anything to cross.

Cells were also meant to bound what one bad server can touch. Four groups do that better. A server has a part of about 1,600 volumes now, against
5,900 before, and 4,400 in a cell with 16 groups. But those 1,600 are spread over most hypervisors, where a cell would have kept them to a fifth.

The number of groups falls as the cluster grows, because a small cluster has too few shards for connections to matter. Up to 16 servers of
12 drives a volume gets 16 groups, as it always did, and from 52 servers it gets four. A volume also gets one group for each 128 GiB, up to 16,
so that no group becomes too large to move.

## What it costs

- **A busy volume is spread less.** One that writes 20,000 blocks a second puts 5,000 on each of 12 drives, beside their usual 1,670. With 16 groups
  it put 1,250 on each of 48. This is calculated, and has not been measured at size.
- **Drives are filled less evenly at first.** With 40,000 volumes written in full, the fullest drive would have 1.06 to 1.08 of the mean, against 1.02.
  The balancer brings that to 1.05.
- **A volume's record is saved in two of its four groups**, and not in three of sixteen.
- **A volume keeps the groups that it was created with.** One that grows from 50 GiB to several TiB should be cloned and flattened, which gives it more.

## What we got wrong

With four groups we calculated 2,900 messages, and the simulator counted 3,426. Every proof that a shard gave was dated from the same echo of its
followers. So all its gateways' proofs ran out at the same instant, all of them asked when that echo was old, and all had to ask again a moment later.
The shard now pings its followers and holds its answer until they reply, for 10 ms at most. One question is then enough, and the count fell to 1,980.
