# The details of the runs at scale

[docs/scale.md](../docs/scale.md) has the current figures. These are the runs and the arithmetic behind them, as they stood at `99a67847`.

## One server on each of 6 and 24 machines

Single runs of `1732811a`, of 10 s each.

| Machines | Servers; volumes | The most that the bare program carried | Offered to Holdfast | Carried | p50, ms | p99 | p99.9 | Worst volume's p99 | Longest wait |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 6; 800 | 130,000 | 50,000 | All | 55 | 154 | 219 | 254 | 219 |
| | | | 100,000 | 93,000 | 102 | 6,000 | 7,300 | 7,300 | 5,300 |
| 24 | 24; 3,200 | 286,000 | 80,000 | All | 68 | 156 | 214 | 795 | 795 |
| | | | 160,000 | 122,000 | 133 | 10,000 | 10,900 | 11,700 | 13,000 |

At the lower rates the bare program's p99 was 18 and 27 ms.

## Simulated: 300 and 1,000 servers

```
holdfast-lab simulate-fleet                              # about 12 minutes on 8 cores, and 12G of memory
holdfast-lab simulate-fleet --servers 1000 --racks 50    # 25 minutes, and 25G
holdfast-lab simulate-fleet --peak --instant-drives      # the messages of a commit and of an empty flush
holdfast-lab simulate-fleet --limps                      # 7 minutes, and 20G
```

Those times were with huge pages, for which `MIMALLOC_ALLOW_THP=1` must be set.

These runs use the shipped cores with their default timers, a shard for each drive, 1,000 gateways and 40,000 attached volumes. Every guest keeps a
history for the checker, and all begin a commit 3 ms before each cut. Messages take 50 µs, flushes 0.5 to 4 ms, and etcd 2 ms and
50 µs for each swap, one after another. **Cores take no time and the network has no limit**, so this counts messages and shows the
protocol's own waits. Guests write about 10,000 blocks a second, not 2 million. Each figure is from one seed; the suite runs the same story with 15 servers.

| | Aim | 300 servers | 1,000 |
|---|--:|--:|--:|
| Connections in all | 200,000 at 300 | 195,700 | 282,000 |
| Messages a second for each server, idle | | 353 | 277 |
| The same, with every volume flushing 3 times a second and none writing | 3,000 | **4,651** | 903, before flushes sent checks |
| A rack's cut: the longest wait of any guest | 500 ms | **502 ms** | **509 ms**, with older code |
| The whole site's cut: all guests served again after | 30 s | 2.6 s | 2.9 s |
| A staggered cut with 1% of drives lost: the same, but for volumes that need an operator | 30 s | 9.0 s | 18.6 s † |
| Promises broken | None | None | None † |

† From a run a few commits earlier, before connections to standbys were kept open. The later run was stopped before its last cut.

There are [no cells](cells.md), and no volume is placed near its gateway. So these figures do not change if a fifth of the volumes, or all of them, are
attached somewhere else. With 16 groups for each volume and no [copysets](copysets.md), 300 servers had 681,000 connections and 11,600 messages a second.

**A rack's cut misses its budget, so the command exits with a failure.** The rack holds a manager, and its cut makes 7,680 swaps at either size. At the 50 µs
that we assume for each, those alone take 384 ms.

### Three limping servers

Three servers in three racks limp at once, while every guest commits three times a second. One delays all that it sends by 10 ms, one pauses for 20 ms in
every 100, and one has a drive that manages only 200 requests a second. At 300 servers, 3,151 volumes have a copy on one of them.

| | Aim | 300 servers |
|---|--:|--:|
| Those volumes' commit p99 before | | 7.6 ms |
| In the first two seconds | | 30 ms |
| After ten seconds | Twice what it was | 7.2 ms |
| The longest wait of any request | 150 ms | **161 ms** |
| Promises broken | None | None |

This has not been run with 1,000 servers, which needs more memory than we had.

### Connections

A connection is opened when it is first needed, and closed when it has not been used for two minutes. These runs are too short to show the closing.

| 300 servers | With a gateway at one end | Between shards, or to managers |
|---|--:|--:|
| Before any failure | 160,000 | 36,000 |
| Just after a rack's cut and return | 200,000 | 37,000 |
| Just after the whole site's cut and return | 383,000 | 37,000 |

A gateway at first talks only to primaries. When one is silent it asks the group's other copies for the route, which is where the others come from.

## Measured: four million snapshots

```
holdfast-lab large-map          # about 3 minutes, 8G of memory and 4G of disk
```

It starts three real servers, three managers, real etcd and a gateway, and creates 40,000 volumes. It gives each 100 snapshots, and one
of them 1,000, by writing their records straight into etcd. Then it cuts the whole site's power and times the return. For the next minute
it *rotates* 50 snapshots a second: it deletes a volume's oldest, takes a new one and waits until that is ready. A tenth of these are of
the volume that has 1,000. Last, it lists and counts every snapshot.

The first column is `holdfast-lab large-map --dir /dev/shm` on a quiet 32-core machine. The others are from before the drives kept catalogs,
and **their machine was shared and very busy**: 32 cores, with the load averages below. The cut kills the processes but leaves etcd's files in
the kernel's cache, so a real one adds the time to read about 700 MiB. The cluster has 12 drives, so its map lacks the 38,400 groups of a
full fleet, and its managers hear few reports. Each column is one run.

| | Aim | etcd in memory, at `31c7436` | etcd in memory, just before `7c4e88c` | etcd on disk, at `27e13c3` | 17,000 volumes of 300, in memory |
|---|--:|--:|--:|--:|--:|
| Load average | | Quiet | About 30 | About 70 | About 70 |
| The volumes created | 60 s | 18.5 s | 11 s | 38 s | 20 s |
| Their records | | 217 MiB | 217 MiB | 217 MiB | 275 MiB |
| After the cut, a guest reads its data | 30 s | 5.9 s | 12.4 s | 7.8 s | 15.9 s |
| After the cut, every manager is ready | 30 s | 5.9 s | 13.4 s | 7.8 s | 17.1 s |
| A manager's peak memory | 2 GiB | 942 MiB | 855 MiB | 1,006 MiB | 1,192 MiB |
| Rotations a second, of 50 offered | 50 | 50.0 | 50.0 | 49.9 | 48.6, over only 4 s |
| From when one was due until it was ready: median, longest | | 0.04 s, 0.20 s | 0.10 s, 0.40 s | 0.18 s, 0.77 s | 0.17 s, 0.36 s |
| An etcd member's database, and its whole folder | | 350, 717 MiB | 331, 697 MiB | 334, 700 MiB | 336, 703 MiB |
| An etcd member's peak memory | | 1,052 MiB | 1,233 MiB | 1,218 MiB | 1,377 MiB |

So allow about 250 bytes in each manager, and 90 in etcd's database, for each snapshot in the cluster. The time to load grows in
proportion: by these runs it would pass 30 s somewhere beyond nine million snapshots.

With `--volumes 18 --snapshots 1000 --rotations 9000 --rate 60`, the 9,000 rotations left etcd's database at 46 MiB. The rate was kept, but
the longest took **10 s**. All changes of one volume take turns at one key, and in that run each volume had 3 to 6 rotations a second.

### What bounds each size

| | Its bound |
|---|---|
| What a snapshot writes to etcd | The volume's head, and a page or two of at most 32 snapshots |
| What a clone writes | Its own head and those of its ancestors, of which there are at most five |
| A transaction | 128 keys and 512 KiB. One edit that is larger goes alone |
| A page of a manager's load | About 4 MiB. One that passes 16 MiB is asked for again with fewer keys |
| A batch of changes from etcd | 256 MiB. A manager that is further behind loads the map again |
| etcd's history | 32 to 64 MiB, and its log since the last of its snapshots, which it takes every 10,000 changes |
| etcd's database | Its quota of 8 GiB. At three quarters, new volumes, snapshots and clones are refused |
| The layers that a read names | 128 runs of consecutive layers |
| A volume's exports | 4,096 |
| A lane's grants | 16 MiB for a whole gateway, which is about 30,000 volumes; more are refused. Then 6 MiB of [other snapshots' names](../docs/operating/snapshots.md#incremental-backups) for its exports, and 16,384 routes |
| Orders to a shard | For each of its groups, a route, 16 purges, one merge and 256 seals |
| Revoked credentials | 50,000, and as many again one at a time. They are one record, of at most 1 MB |
| Drains, maintenance and removed drives | One record, with 9 bytes for each drive ever removed. etcd would refuse it at about 160,000 |
| A listing in the API | About 1,000 items a page, and the names of 100 clones for each snapshot |
| `status` | One entry for each drive, gateway, manager and etcd member, and 1,000 problems |

## Rebuilding 20 TB

A server has 384 copies, so each is 52 GB, and each goes to a different drive. For 15 minutes, each of those must take in **58 MB/s**:
22 GB/s in all, but only 74 MB/s for the average server. So beyond about 33 servers, where 384 drives first exist, the time is one
drive's and falls no further.

| One drive's measured rate | MB/s | 52 GB takes |
|---|--:|--:|
| Between machines, no guests | 163 | 5 minutes |
| [Beside guests](pacing-background-work.md), on one machine: in memory | 320 | 3 minutes |
| The same, on a virtual disk | 91 | 10 minutes |
| The same, with 2 ms flushes | 66 | 13 minutes |

Beside 6,667 commits a second, `scripts/bench-operations rebuild` gave 132 MB/s for each drive, with copies of about 1 GiB. Commit p99 rose from 1.4 to 32 ms.

So it should fit, if no drive is much slower than the rest. Those three rates are of release 1. Beside guests a drive now
[aims at 100 to 200 MiB/s](../docs/design/sharing.md#a-drives-background-work), whatever the round trip.

The copies are pulled from the other drives of the lost server's [copysets](copysets.md), of which there are 72. In a new fleet the busiest of
those supplies 8 copies, which is 460 MB/s, and the busiest server 13, which is 750 MB/s. After growth and rebuilds these rose to 16 and 22, or 930 and 1,280 MB/s.
That last is just beyond a 10 Gbit link, so **the unluckiest server of an aged fleet would take about 16 minutes**, unless its partners have faster links. **We have not measured one drive supplying so many.**

The ten minutes' grace for a server to come back are extra.

## Drives that do not return from a power cut

If each fails to return with chance p, independently, then a copyset loses all three drives with chance p³. It is left with one with chance
3p²(1 − p). That drive has every saved write of its groups but cannot prove it, so they stall until an operator runs `holdfast trust-survivor --all`.

In practice racks go dark one after another, and nearly every group drops a copy first and goes on with a [witness](../docs/design/protocol.md#witnesses). Its last writes are
then on two copies and the witness, which doubles the number of sets of three that matter.

| | Copysets | Chance of losing three drives of some group | The same, in a staggered cut | Groups that wait for an operator, on average |
|---|--:|--:|--:|--:|
| 300 servers, p = 1%, when new | 3,600 | 0.36% | 0.72% | 11, or up to 23 if staggered |
| The same, with as many copysets as the balancer allows | 4,500 | 0.45% | 0.90% | The same |
| 300 servers, p = 0.1% | 3,600 | 0.0004% | 0.0007% | 0.1 |
| 1,000 servers, p = 1% | 12,000 | 1.2% | 2.4% | 38 |

At 300 servers a copyset has 11 groups, which hold a quarter of each of 45 volumes. Drives of one batch fail together more often than this assumes.

A group that has dropped a copy may lose both of the other two, which takes only two drives. At 300 servers and 1%, that befalls some copyset in about 30% of
staggered cuts. Those groups are among the ones that wait for an operator: the same command [joins the old copy and the witness](../docs/design/current-copies.md#can-partial-copies-make-a-whole).

`holdfast-lab simulate-fleet` ends with such a cut. Its racks go dark over 10 s under load, and 1% of the drives never return. The run fails if a
group that lost only one drive waits, and then prints that group's record. The operator then trusts what is left, and the run fails if a group that lost
only two still waits. Two of the lost drives are always both counted copies of some group.

In two simulated runs at 300 servers, 21 and 43 groups lost two drives. Ten and eleven waited for `trust-survivor`, and none needed `accept-loss`.
Groups meet their fate about eleven at a time, so these counts vary a good deal from cut to cut.

A slower cut (`--going-dark 10m`) has a further risk. Groups that have been down to one copy for too long take a new member and go on, and at real
size the survivor is the only whole copy for many minutes. Managers [wait for dark racks](../docs/operating/operations.md#rebuilds) to keep this
rare. At 45 servers, no group of 1,920 got there in a cut of two minutes, and 96 did in a cut of ten. If such a survivor fails to return, an old copy
[succeeds it](../docs/design/current-copies.md#can-partial-copies-make-a-whole) with no operator. The simulator's `succession` profile checks that.
