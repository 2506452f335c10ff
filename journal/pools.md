# Pools of drives

**This is designed, and its quorums are modelled. Nothing is built.** [Moves between pools](moving-a-volume.md) have a page of their own.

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
| A group | `pool: Since<4, PoolId>`, a hash of the name, as a rack's id is. It never changes, and `default` is 0. | It is in each copy's route. |
| A volume | Nothing. It is in the pool of its groups. | |
| A pool | `Record::Pool`: its name, its tier, and whether it is deleted. It is saved first. | From the catalogs, or else from its drives, with no tier. |

An edit is flawed, and so refused, if it gives a group a member or a standby of another pool, or a volume groups in two. So no mistake of a planner can mix them.

**The upgrade.** Whatever release 3 wrote reads as `default`, and nothing is converted. `pool create` is refused until release 4 is active. A drive with a pool has release 4's format, so no older server takes it for `default`.
It is not enrolled until its pool exists, and `status` gives the command. That also catches a mistyped name.

**A replaced drive.** One that is formatted without `--pool`, in the slot of another pool's drive, is not enrolled either. Otherwise a forgotten option would slow every volume of `default`. Only a drive of the same pool is a slot's heir.

**Deleting a pool.** Groups are numbered without holes, so that a rebuild can miss none. So a pool with no volumes and no purges **retires** its groups: the fleet's records are saved again elsewhere, and
the pool's record then lists their numbers for ever. Its drives can now be removed. `default` can be emptied in the same way, and keeps its name.

## Each piece of logic once

Planners already take a `View`, and 45 of the manager's files walk all its drives, groups or reports. `View` gets a **scope**, which is one pool or the fleet, and `drives()`, `groups()` and `reports()` keep to it.
`mirror/placements.rs` has the index. The upkeep then runs each planner once for each pool, and no planner names a pool.

| | What else changes |
|---|---|
| Placement, copysets, standbys and witnesses | Nothing. Witnesses come only from standbys and members. A pool with no fourth drive has none, even if its servers have other drives. |
| Founding | One plan at a time, since numbers are shared. The groups and copysets that are wanted go by the pool's drives. |
| Rebuilds, balancing | Each pool has its own batch and its own round. None waits for another to settle. |
| Outages | A rack is dark for a pool if that pool's drives there are. |
| Limps, congestion | Peers are of the same pool. A server is judged once for each of its pools. |
| Room | One function gives a pool's, for `status`, the metrics and the dashboard. The trash is purged for room only in the pool that lacks it. |
| New volumes | `mirror/provisions.rs` is kept by pool, and `stripes_for` goes by the pool's groups. |
| The fleet's own records | Their sixteen groups are drawn from each pool, and any one pool's are enough. |

The I/O path has shared state too. These come from reading, and each needs a test that fails first.

| Shared by all pools | What would happen | The change |
|---|---|---|
| A shard's longest recent delay, stint and liveness proof | A slow drive lengthens its neighbours' failovers, and a dark follower holds up their flushes. | A shard has drives of one pool. Shards can still share a thread. |
| Roll calls, and "most peers are late" | A large slow pool passes for an overload. | That follows, since a shard's peers are then of its pool. |
| A lane's gates and baseline | A slow pool's usual time passes for a queue. | One set for each pool. The funnel stays shared, as the wire is. |
| A lane's 16 turns for idle checks | Volumes of a slow or dark pool keep each for up to 50 ms. | Turns for each pool |
| A lane's 256 MiB | Eight stalled volumes cut all the others to 1 MiB each. | A share for each pool |

## A dark pool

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
| **An electorate for each pool, beside the fleet's** | Chosen |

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

### What is left

- Two pools can go on in two histories, if etcd is restored while one is dark. No data is at risk, but the managers refuse the map when that pool returns, and it must be rebuilt. The model reaches this, and a story must rebuild from it.
- A revocation that only dark drives have noted is missing from such a map. So the command waits for each pool that runs, and names those that do not.
- Most managers and most of etcd must outlive the pool. `status` warns if they stand on one pool's servers.
- A clone stalls at blocks of a dark parent. It goes in its parent's pool unless it is told otherwise.

## Tiers, quotas and commands

```
holdfast pool create fast-1 --tier nvme        # and list, show, delete
holdfast drive format /dev/nvme0n1 --pool fast-1
holdfast volume create db --size 100G --tier nvme      # or --pool fast-1
```

- A pool's tier is its name unless one is given. It can be set later, since `default` begins without one. That may leave a project over its quota, as lowering a quota does.
- A volume that names neither goes to `default`. If that has no groups, the error lists the tiers.
- Among a tier's pools that serve and have headroom, a volume takes the one that its hypervisor uses most, and otherwise the least provisioned.
- A quota may have a size for each tier, beside the total. Only operators name pools, and projects name tiers. A Cinder volume type has `holdfast:tier`.
- `status` warns when the median time to save a write differs fourfold between two drives of a pool. It compares with the fastest third, so that slow drives cannot hide each other.

### Placing by hypervisor

One fresh word can cover many volumes' empty flushes, if each has a group that is led by the same few servers. That choice is made **within** the pool: a hypervisor has a few such servers in each pool that it uses,
drawn by a hash of the two names. So nothing is recorded, and a hypervisor with two tiers sends two checks.

A volume that was created with no hint cannot just be given other groups at its first attachment, since they may have its id in a gap. It takes a new [body](moving-a-volume.md#the-design), which is a move with nothing to copy.

### Large volumes

The limit of 16 groups goes without any move. A volume gets enough groups, up to 256, that none has over 128 GiB of it or a quarter of a drive, and gets them on as many drives as it can.
Creating or growing one beyond what its groups' drives can hold gives a warning. When they fill, `status` names the volume, and does not advise more drives.

## The plan

Each piece should take under an hour. Paths are under `crates/`, and bare ones under `core/manager/src`. The commands are offered only in piece 9.

| | Piece | Files | Its tests, from the first merge |
|--:|---|---|---|
| 1 | The bytes, and the rule against mixing | `base/map/src/group.rs`, `base/wire/src/control/enrolment.rs`, `core/store/src/disk/superblock.rs`, `mirror/{pools,records,placements,soundness}.rs`, `decide/{pools,starts,slots}.rs` | Golden bytes. Release 3's drives and map read as `default`. A mixed group is refused. Each refusal to enrol. |
| 2 | The scope, for founding and all that places a copy | `fleet.rs`, `manager/upkeep.rs`, `decide/{placement,founding,copysets,standbys,rebuild,outages,balance}` | One pool gives the same traces as before. The simulator draws a second pool in a third of the seeds of **every** profile, and its auditor checks where each copy is. |
| 3 | Volumes, tiers, room and large volumes | `decide/{volumes,clones,trash}.rs`, `mirror/provisions.rs`, `manager/sweeper` | One volume takes 70% of 96 drives. A full pool purges no other's trash. |
| 4 | Catalogs and the rebuild of the map | `mirror/intents.rs`, `map_rebuild` | The stories of rebuilt maps, with two pools and with a lost pool record |
| 5 | Electorates, noting and announcements | `mirror/electorate.rs`, `decide/{elections,quorum}.rs`, `manager/{noting,announcements,saves,answers}.rs` | A directed test and a planted bug for each row that the model refuted |
| 6 | Confirmation and lanes' starts. Acting on a pool takes a `Confirmed` value for it, so that no path can forget to ask. | `manager/{doubts,reports,tasks}.rs`, `mirror/grants.rs`, `core/gateway/src/lane` | `testing/sim/src/story/pools.rs`: the larger pool is dark, while managers and gateways restart, a guest migrates and a survivor goes on. The plots against the map, with a pool dark. |
| 7 | Shards and lanes by pool | `process/runtime/src/server.rs`, `core/gateway/src/{scheduler,idle_checks.rs}` | In virtual time, the fast pool's p99 is within 1.1 times its own, while the other is slow, full, rebuilding or dark. |
| 8 | Limps, diagnosis, metrics, the dashboard and alerts | `limps`, `diagnosis`, `api/status.rs`, `process/runtime/src/manager/dashboard` | A slow pool is no limp, and a limper within it is. All three agree on room. One pool's `status` reads as before. |
| 9 | The commands, the API, `local up`, and the guide | `holdfast/src/commands/{pool,drive,volume}.rs`, `process/{offline,local}` | A real cluster of two pools, with piece 7's comparison. A rolling upgrade, and then a pool. Random tenants in both. |
| 10 | Quotas by tier, and Cinder | `mirror/projects.rs`, `decide/projects.rs`, and the driver | Two creations race for the last of a tier. |
| 11 | Deleting a pool | `decide/pools.rs`, `map_rebuild/groups.rs` | A rebuild after its drives have gone, and after one has returned |

After piece 2, the pieces 3 and 4, 5 and 6, and 7 and 8 can go side by side. Piece 6 has the most risk.
