# Pools of drives

**Pools, tiers, quotas and deletion are built. So are [moves between pools](moving-a-volume.md). An electorate for each pool is only [designed and modelled](#a-dark-pool).** [The guide](../docs/guides/pools.md) says how pools are used.

## The problem

Every group may use any drive, and a volume has up to 16 groups. So in a trial of 75f44bde by a separate model run, adding three drives that flush in 2 ms to three of 50 µs
took every volume's median commit from 0.96 to 5.7 ms, and `status` said healthy. Nobody can mix generations of hardware, or sell two tiers.

A **pool** is a set of drives that share no group with any others. One that is full, slow or dark must stall no other pool's guests. A cluster with one pool must work as it does today.

## Options

All were weighed on paper.

| | Why not |
|---|---|
| A cluster for each kind of drive | It needs no code. But each has its own etcd, gateways, names and quotas, and no volume can move or be cloned between them. |
| Sorting drives by their measured speed | Speed changes with load and age, and groups would follow it. `status` only warns. |
| Rules over labels on drives | Sets that overlap share room, rebuilds and failures, so none of those can be judged for one set. |
| A pool as a field in the map, which a command changes | A drive would be in two pools' quorums meanwhile, and an old map or an old image could put it in the wrong one. |
| **A name that is written when the drive is formatted** | Chosen. A drive changes pools by a drain and a format, which gives it a new id. |

We once [rejected cells](cells.md), since they saved only 7% of the connections. Pools have the costs that are listed there: each fills by itself, and rebuilds within itself. But here the operator chooses them.

## Where it is recorded

| | Has | After a rebuild of the map |
|---|---|---|
| A drive | The name, of up to 32 bytes, in its superblock. It enrols with that, and its record keeps it. | It says so again. |
| A group | `pool: Since<4, PoolId>`, a hash of the name. `default` is 0. | It is in each copy's route. A group of which no copy is found gets that of a volume's other groups, or else of most silent drives. |
| A volume | Nothing. It is in the pool of its groups. | |
| A pool | `Record::Pool`: its name, its tier, and whether it is deleted. It is saved first. | From the catalogs, or else from its drives, with its name for a tier. |

An edit is refused if it gives a group a drive of another pool, or a volume groups in two. So no mistake of a planner can mix them.

Whatever release 3 wrote reads as `default`, and nothing is converted. A drive with a pool has release 4's format, so no older server takes it for `default`, and its enrolment cannot be encoded for an older manager.

## Each piece of logic once

Planners already took a `View`. It now has a scope (`scope.rs`), and `drives()` and `groups()` keep to that. The upkeep surveys one pool at a time, and no planner of copies names a pool.
The fleet's own records draw sixteen groups from each pool in turn, and any one pool's are enough.

## Where the design was wrong

| It said | What we found | Built instead |
|---|---|---|
| A drive is not enrolled until its pool exists. | A refusal is final until the server restarts, so the order of two commands would have mattered. | It enrols, gets no groups, and `status` gives the command. |
| `pool create` is a command like any other. | Every command was refused until there were groups, so a cluster could not begin without `default`. | It is the one change that a map without groups takes. |
| A volume that names nothing goes to `default`. | A fleet that is split only to bound its failures has one tier and no `default`, and every tool would have had to name that tier. | If there is just one tier, it gets that. |
| A deleted pool retires its groups, and lists their numbers for ever. | That needs new rules for the rebuild of the map, for the catalogs in those groups and for their gaps. | The empty groups go to the largest other pool, and are drained there by ordinary moves. The rebuild did not change. The heir is left with more groups than it would found, up to four times. |
| Each pool has its own round of rebuilds. | A round is one swap of up to 100 groups, and takes milliseconds. | One round, shared. Each pool has its own time to settle. |
| The trash must be purged only in the pool that lacks room. | It already went by the full drive. | Nothing |
| The name fits in the superblock. | By the test's estimate it was 31 bytes over. The estimate was loose. | The test encodes the largest roots that there can be. |
| `status` compares medians, and warns at fourfold. | Managers know only how many writes took 2, 4, … 64 ms. | It warns if most writes of three or more drives take a time that the fastest third need for under a tenth. It cannot tell 50 µs from 1 ms. |

We also lost a build to our own assumption that every drive is news. A manager drops the news of its first load, so one that had restarted never surveyed any pool. Three tests and 5 of 57 seeds showed it. After the fix, seeds 0 to 495 passed, 94 of them with two pools and 67 with one named pool.

A manager that had restarted on an emptied etcd once told a new volume's caller that its tier did not exist, which is a final answer. Every other call is refused as unavailable while the map has no groups, but creations
are decided in batches, which lacked that check. Seed 77 of `lostmap` found it. No tier was lost.

## Isolation, measured

`testing/sim/src/story/pools.rs` runs four databases on three servers with datacenter NVMe, beside a pool of six servers whose drives take 2 ms. All guests share one lane.
The table has the p99 of the quick pool's flushes and FUA writes, over 8 s of virtual time in each state. The test allows 1.1 times the first.

| The slow pool | Seed 1 | Seed 3 |
|---|--:|--:|
| Has no guests | 286 µs | 289 µs |
| Has four databases | 284 µs | 288 µs |
| Also has a guest that writes in bulk | 285 µs | 288 µs |
| Rebuilds a wiped drive | 286 µs | 290 µs |
| Is full | 283 µs | 289 µs |
| Is dark | 284 µs | 289 µs |

That simulator charges nothing for bandwidth, and a fixed time for each batch of work. So this shows that nothing waits for the other pool, and not what sharing a core or a link costs. Real processes were not timed.

A real server gives each pool shards of its own (`runtime/src/shard_pools.rs`). It reads the names before it deals out the drives, and guesses for one that does not answer within 250 ms.

A lane still shares three things between pools. They come from reading, and none showed in that test, whose slow pool has only six volumes.

| Shared | What could happen | The change |
|---|---|---|
| Its gates and baseline | A slow pool's usual time passes for a queue. | One set for each pool. The funnel stays shared, as the wire is. |
| Its 16 turns for idle checks | Volumes of a slow or dark pool keep each for up to 50 ms. | Turns for each pool |
| Its 256 MiB | Eight stalled volumes that flood cut all the others to 1 MiB each. | A share for each pool |

## Large volumes

With at most 16 groups, one volume got `ENOSPC` while half of 96 drives were empty. It now gets up to 256, so that none has over 128 GiB of it or a quarter of a drive.
They are taken in passes: no drive gets another share while some group's drives all have fewer. The rule of a quarter at first applied to every volume, and gave thin ones on small drives hundreds of groups. It now applies only while the pool could hold all its volumes in full.

A volume that is grown keeps its groups, so it can still fill their drives. `status` then names it. [A move](moving-a-volume.md) spreads it.

## A dark pool

**Nothing in this section is built.** It changes who may confirm a map, so a mistake there serves old data, and it needs its own stories and planted bugs first. The test `known_bug_a_dark_pool_with_most_servers` shows the gap.

Today each server has one vote in [one electorate](../docs/design/old-maps.md#two-quorums). By reading, this is what would happen to the other pools if a pool with most of the servers went dark:

| | Needs today | So it would |
|---|---|---|
| Reads, writes, flushes | Nothing | Go on |
| A failover | etcd, and most managers' endorsement | Go on, but only while those managers need no confirmation. One that restarts needs a read quorum. |
| A lone survivor's writes, or any new member | A write quorum | Stall |
| A gateway's restart or reload | A write quorum | **Stall every guest of that hypervisor** |
| Starting or migrating a guest | A read quorum | Fail |

| Option | Why not |
|---|---|
| Say so in the manual | That is no isolation. |
| Scale the votes, as for racks, so that no pool has over a third | It takes three pools. With two at a half each, one dark pool and one dead drive are too many. |
| Vote a dark pool out | That takes the quorum which has just gone. |
| Let the managers' own disks vote | They are restored together with etcd, which is the very case that quorums are for. |
| **An electorate for each pool, beside the fleet's** | Chosen, and not yet built |

If either of two pools can go on alone, their quorums cannot meet. So each fact must belong to one of them. **A change is noted by the electorates that must confirm a map before anyone acts on what it changes.**

| Fact | Electorate |
|---|---|
| A group's record, its announcements, and a pool's own electorate | That pool's |
| A lane's start | Each pool's, apart. The lane opens streams in a pool once its start has been announced there. |
| A volume's attachments | That of the pool which took its writes **before** the change |
| Any other change to a volume, and a new group | That pool's, and the fleet's |
| Projects, pools, the council, the active release | The fleet's |

So **commands still need a quorum of the whole fleet,** apart from attaching, detaching and migrating. `map rebuild` needs a read quorum of every pool. `map confirm` gets `--pool`, so that
it gives up no other's drives. With one pool, the fleet's electorate serves as both. The first `pool create` copies it for `default`.

A manager that one pool has confirmed acts on that pool's records alone. Any drive that exposes the map still stops it altogether.

### The model

`testing/model/src/pools.rs` has pools of three drives and two. etcd is copied, and then restored or forked, among lone survivors, starts, attachments, moves and creations. Nobody may act on an old record, and no fork may undo a command.
That holds in all 177,388 states with three changes, and all 2,449,710 with four. With the large pool dark, the small one's guests go on under a restored map. Under today's rule they cannot.

| Refuted | What goes wrong |
|---|---|
| Any one pool's confirmation will do for all | A pool vouches for records of which it knows nothing. |
| Confirm by pool, but go on noting by the fleet | The fleet's quorum can lie outside the pool, which then confirms a map without its own survivor or attachment. |
| A start that one pool has noted is good in all | Another pool confirms a map that gives it out again. |
| A move is noted by the pool that the volume enters | The pool that it left confirms the map from before. |
| A pool gives out names by itself | Each side of a fork creates a volume. |

**We guessed wrong** that a moving volume needs both pools' quorums. The model found nothing without that rule, so it has gone. Each record has one pool that must note its successor, which makes a chain.

**It leaves out** changes of an electorate, which `quorums.rs` has for one, and endorsements and testimony, which go by managers and do not change. It also leaves out the rebuild, and tenures.

### What the design leaves

- Two pools can go on in two histories, if etcd is restored while one is dark. No data is at risk, but the managers refuse the map when that pool returns, and it must be rebuilt. The model reaches this, and a story must rebuild from it.
- A revocation that only dark drives have noted is missing from such a map. So the command waits for each pool that runs, and names those that do not.
- Most managers and most of etcd must outlive the pool.
- A clone stalls at blocks of a dark parent. It goes in its parent's pool unless it is told otherwise.

## What is left

1. Electorates, noting and announcements for each pool (`mirror/electorate.rs`, `decide/{elections,quorum}.rs`, `manager/{noting,announcements,saves,answers}.rs`), with a directed test and a planted bug for each refuted row.
2. Confirmation and lanes' starts for each pool. Acting on a pool should take a `Confirmed` value for it, so that no path can forget to ask. A manager could withhold a lane's permits for a pool until its start is announced there.
3. A lane's gates, turns and memory for each pool, each after a test that fails.
4. Two pools in the simulator's scripted profiles, which now get one named pool. Deletions and wide volumes are in no seed.
5. Congestion is still judged for the whole fleet, and a server that limps in one pool is put on probation in all of its pools.
6. A backup does not record its volume's tier, and Cinder is told the room of all tiers together.
