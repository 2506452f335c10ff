# Moving a volume while it is in use

**This is designed and modelled, and nothing is built.** No figure here was measured, apart from the model's. It needs [pools](pools.md) first.

## The problem

A volume keeps the groups that it was created with. So it cannot go to faster or newer drives, and it gets `ENOSPC` once its 16 groups are full, however empty the
others are. A clone and a flattening give it new groups, but with the guest stopped, and without its snapshots or its chain of backups.

A move must keep the name, URI, serial, snapshots, clones and backups. It may pause the guest for 30 ms, and should cost by the data that the volume holds. It must survive
a power cut, a migration and a lost etcd at any step, and it can be cancelled. Four facts stand in the way:

- A group holds objects of many volumes: about four at 300 servers, and all of them in a small cluster.
- Any other group may have the volume's id in a [gap](deleted-volumes-as-gaps.md), which is for ever. It would refuse the volume's writes, and drop its catalog entry.
- A change to a volume takes two swaps in etcd, a quorum of drives and the catalogs. No guest may wait for that.
- A gateway is not trusted with what other tenants read, and a detached volume has none.

## Options

All were weighed on paper. Only the last was modelled.

| | For | Why not |
|---|---|---|
| Move whole groups, as a drain does | No new protocol. Snapshots, clones, fences and receipts do not notice. | It takes the other volumes along. Private groups would mean 160,000 and not 38,400, and existing volumes have none. It spreads nothing. A group would span two pools, so each would need the other's quorums. |
| Split a group by volume, and move the new one | The store has a prefix for each volume in each group, so one drive could split with one row. | Every absent copy, witness, delta, tail, lineage, receipt and mark would have to split too, whenever it returns. That touches each rule of recovery. Spreading needs a split by object, which rewrites the index. Groups never merge, so each move would add some for ever. |
| The gateway writes to both places, as QEMU's mirror does | A cancel is free to the very end. | Each commit waits for both pools throughout. The two can differ after a gateway's death, so it needs a durable map of dirty blocks. Snapshots would need a flattening's attestations, and a detached volume could not move. |
| Pull by version as a catch-up does, then stop the guest for the rest | It needs no second layer, and no read of two places. | The stop includes a change to the map, so a dead manager would stall a guest. A busy volume may never converge. |
| Make a clone, flatten it, and swap the names | Most of it exists. | Attachments, lasting ids, credentials, retained writes, clones and backups all go by the volume's id. Snapshots stay behind. |
| **Give each layer a home, and copy only sealed layers** | The switch is a snapshot, for which nobody waits. What is copied never changes, so it can be compared. | For a while, a read can take two round trips, and the guest depends on both pools. |

## The design

A **body** is an id and a list of groups in one pool. Servers know only bodies: to them each is a volume, with its own fence, permits, checksums and gap. A volume's first
body has the volume's id, and each later one takes a new id from the same counter. So **a body's groups never change**, and gaps stay true. Erasing a source is an ordinary purge.
The two bodies may share groups, and need not have equally many.

Each layer has one **home**. Layers keep their numbers, so snapshots, baselines and backups do not notice a move. A checksum is the data's hash XOR that of its place, so it is
changed to another body's without reading the data, and damage on the way still shows.

| Step | The record | Then |
|---|---|---|
| **Begin** | Gains the new body as its **goal**, a new shape, and a new layer in the old body | The older layers are sealed and carried. The holder opens its streams to the goal. |
| **Turn** | Gains a new layer in the goal | The guest writes there, and reads fall through to the old body. The layer that it left is sealed and carried. |
| **End** | Has the goal as every layer's home, and retires the other body | That is purged. Then merges go on. |
| **Cancel** | Has the old body as its goal. After the turn, it gains a new layer there. | Whatever was written to the new body is carried back by the same code, and the move ends. |

A cancel cannot be cancelled, and no move begins until the last one's body is purged. So a volume has at most two bodies, and three runs of layers.

**Carrying** is done by each of the goal's primaries, with no gateway. It lists the source's objects, reads them, and numbers ordinary writes, as a merge does. Once three counted copies
have them, it reads them back, and compares a digest of each layer with the source's. It then raises `carried_below` in its fence. That is the only progress, so a rebuilt map just asks again.

**When to turn is policy,** and the model allows any moment. A move between pools turns when the first round is carried and the holder's streams are open. Until then the guest does not depend on the
goal, and a cancel costs nothing. A volume that has outgrown its groups turns at once, since the source has no room for another layer. It gets a multiple of its groups, so that each has one source.

**The guest does not pause.** Requests under way end in the old layer, and new ones go to streams that are already open. No step waits for a manager.

**A goal that fills** while it is being copied into is given up: the copy stops at the headroom that a catch-up leaves to guests, and the job cancels itself and says why. If both bodies are full it
waits for room. A pool in fewer than three racks has no groups, so the command is refused.

### The rules

These are the 24 of `Rule` in `testing/model/src/moves`. For each, a test leaves it out and finds a violation.

| About | Rule | Without it |
|---|---|---|
| Gaps | The new body has a fresh id. | The move can never finish. |
| | Neighbours' gaps spare it from the beginning. | A rebuild takes the volume for deleted. |
| The map | The turn is saved before it takes effect. | A rebuilt map does not know the layer that is being written. |
| | So is the end. An entry goes to the body that takes writes, under that body's id. | The purge takes the only entry that could be used. |
| | A rebuild first finds the newest entry. A gap is then a delete if that entry needs the body, and otherwise not. | A moved volume is deleted, or a deleted one returns in part. |
| The holder | It serves nothing until it has fenced every home. | A deposed gateway goes on in the old body. |
| | A flush waits for both bodies. A retained write is resent to its layer's home. | A saved write is lost. |
| | It reads the other body on a stream, and not as a clone's parent. | After a cut, the read overtakes a resend. |
| Readers | Each body is asked only for the layers whose home it is. | An older layer hides a newer. |
| | One that finds a body erased waits for a new grant. | It gets an error, as a clone does today. |
| Carrying | A layer is sealed only once vacated, and is given out only once sealed. | A write is left behind, or a snapshot changes. |
| | The source first stops its merges and refuses older orders. Managers order none. | A block drops into a layer that is already carried. |
| | Nor do they until the other body is erased. | See below. |
| | No copy is taken into a carried layer. | A late answer overwrites a merge. |
| | Carrying a layer seals all beneath it, in the goal too. | See below. |
| | The end needs every layer compared, and that recorded durably. | The only good copy is erased. |
| Cancelling | It works after the turn. | A full goal is a dead end. |

## The model

It has one block in up to six layers, two bodies and two gateways. A gateway may go by any old grant, an export or a clone by the first homes, and an order may arrive at any time.
Every search has a move, a cancel at any point, and a lost etcd with a rebuild at any point, as often as it likes.

It checks that saved writes stay saved, reads are fresh, snapshots never change, a body is erased only when the other has everything on its drives, each layer has one owner, and only a delete ends the volume.
From every state it also plays the move to its end with room, and a cancel to its end without.

| Writes | Power cuts | Also | States | In the suite |
|--:|--:|---|--:|---|
| 2 | 1 | | 333,872 | Yes |
| 1 | 1 | A migration, or a forced detach | 1,593,798 | Yes |
| 1 | 0 | A snapshot, a deleted snapshot, and their merges | 589,569 | Yes |
| 1 | 1 | A full goal, a garbled copy, a delete | 358,160 | Yes |
| 2 | 1 | A migration, or a forced detach | 7,792,049 | No |
| 2 | 1 | Snapshots and merges | 12,377,669 | No |
| 1 | 0 | Both of those | 13,495,887 | No |

None has a violation, and no search has everything at once. The suite's share is about 35 core-seconds. `cargo test --release -p holdfast-model --test moves -- --ignored` runs the others, in about seven core-minutes.

### What we got wrong

- **We meant merges to go on as soon as the move ends.** Writing the model showed why they cannot, and it finds that in 18 steps. A gateway that has missed the end asks the new body for its own layers only. A merge has moved
  the block beneath those, so the read falls through to the old body, and gets the older block. Once that body is erased, the read waits instead.
- **A carried layer did not seal those beneath it,** though it counted towards a snapshot being ready. Only the widest search found that. It takes a snapshot, a turn, a cancel and a forced detach.
  The deposed gateway then wrote into the old body, which had yet to get its own seal, and the snapshot changed.
- **We thought that a late order to copy could undo a merge.** The model found no such run, because by then its source is erased. The rule is still needed, for an answer that was read before that.
- The first search reported a lost write that was the model's own mistake: it let a gateway release a resend that a seal had refused.

### What it leaves out

The simulator must cover these. Each has a rule that is argued, and not checked.

| | The rule |
|---|---|
| Several groups, and spreading | The end needs every group of the goal. A rebuild's doubt counts the groups of both bodies. |
| Leases. A read of two bodies is one step. | A purge counts as done only once its epoch is older than the lease, since a deposed primary could still answer. |
| Damage at the source | As for a flattening: wait while any drive may have the block, and then carry a marker. After an accepted loss, absent blocks are carried as given up. |
| A goal that loses copies after the comparison | The end passes the gate of `decide/erasure.rs`: three copies serve in the config that was verified. An accepted loss there before the end starts the carrying again. |
| Trims and patches | Above another body, a trim leaves a marker and a patch fetches its block, as in a clone. |
| A half-refused write, which pins its layer in a full source | The gateway insists on it at the turn, as it does for a handover. |
| A hostile gateway | A permit for the goal names only the layers whose home that is. |
| Flattening, which writes a sealed layer | It and a move refuse each other. A clone that is flattening from a moving parent starts again when that ends. |
| Rollbacks, growth, joint snapshots, the trash, a second move | A new layer's home is the last one's. Growth applies to both bodies. The trash cancels a move. |
| A dark pool | Between the turn and the end, a new holder needs both. So does a read that falls through. |
| etcd is lost between the two purges of a delete | The second body may be found with no entry. It is listed as unclaimed, and stays. |

## What it will cost

These are calculated.

- A volume of 275 GB in four groups takes about 8 minutes at a catch-up's 145 MiB/s for each, and is then read once more.
- What the guest overwrites during the first round takes room in the source, as under a snapshot, and is copied too.
- Deleted snapshots give no room back until the move is over. If the source is dark after the end, that lasts until it returns or is given up.
- After the end, every reader needs a new grant. Managers wait up to ten seconds for them before the purge, so that none waits for a manager.

## The plan

Each piece should take under an hour. All new bytes belong to release 4, or to the first that is not frozen. Paths are under `crates/`. The command is offered only in piece 9.

| | Piece | Files | Its tests, from the first merge |
|--:|---|---|---|
| 1 | `Body`, with one for each volume. Whatever is sent to a server takes its id and groups from there. | `base/map/src/{body,volume,permit}.rs`; the 35 uses of `spec.groups` in `core/manager`; `core/gateway/src/{volume,permits.rs,relay/visit.rs}` | No behaviour changes, so seeds give the same traces. Golden bytes. |
| 2 | A body's id may differ from its volume's. Entries are filed under it, gaps count it, and checksums are changed at the stream. Retained writes keep their format. | `base/block/src/checksum.rs`; `core/manager/src/mirror/{intents,deletes,provisions,permits}.rs`, `map_rebuild/recovery.rs`; `core/gateway/src/stream` | The simulator gives half of its new volumes another id, in **every** profile. Each rule about gaps and the map gets a directed test and a planted bug. |
| 3 | Two bodies: begin, cancel and end, with no turn. Merges are held, and the retired body is purged. | `core/manager/src/decide/{moves,layers}.rs`, `mirror/{history,soundness}.rs`; `core/replica/src/copy/primary/layer_tasks.rs` | `testing/sim/src/story/moves.rs` begins and cancels in the stories of snapshots, churn and rebuilt maps. The auditor finds no body that the map lacks. |
| 4 | Carrying, with a gate that paces the source too. A fence's row is nearly full, so `carried_below` takes the place of `newest_writer`. | `core/replica/src/copy/primary/carry.rs`, sharing `layer_merge/{pass,piece}.rs`; `context/pace.rs`; `shard/gate.rs`; `base/wire` | A cut at each operation. An empty 8 TiB costs as many requests as an empty 16 GiB. A late answer. Rot at the source. |
| 5 | Comparing, the turn and the end, for detached volumes | `carry/verify.rs`; `core/manager/src/decide/{moves,erasure}.rs` | Every snapshot is read before and after. A garbled copy, a goal that fills, and a goal that loses a drive. |
| 6 | Exports and clones follow. Today a clone's sources can only end, and a parent that is gone is an error. | `core/gateway/src/{volume/layers.rs,parent_read.rs,sealed}`; `core/manager/src/mirror/grants.rs` | A reader that is cut off from the managers through the purge. An increment across a move. |
| 7 | The holder has streams to two bodies | `core/gateway/src/volume/{bodies,stripes,flushes,thin}.rs` | In `tests/lane`, the model's run for each rule about the holder, and a kill at each store. |
| 8 | Attached volumes turn, and turn back | `decide/moves.rs`; `core/gateway/src/volume/unfinished.rs` | Moves join the random operators of every profile. In virtual time, no request waits for the turn. A full source. |
| 9 | The job, `volume move`, the API, quotas in both tiers, Cinder's retype, and the guide | `core/manager/src/decide/jobs`, `api`; `holdfast/src/commands/volume` | `testing/independent/tenant.py` moves at random. PostgreSQL through a power cut. Commit p99 beside a move. |
| 10 | Spreading: a move within the pool, which managers begin when a volume's share outgrows its drives | `decide/{moves,volumes}.rs`, `diagnosis/drives.rs` | A volume that has grown a hundredfold fills 70% of its pool. |

Pieces 4 and 7 can be built side by side, once 3 is there. From then on, volumes that have never been attached can already be [placed again](one-check-for-many-volumes.md#what-is-left).
