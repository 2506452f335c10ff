# Moving a volume while it is in use

**This is built, for attached and detached volumes, and so is spreading.** [The guide](../docs/guides/moving-a-volume.md) says how it is used. The code [departs from the model](#where-the-code-departs-from-the-model) in a few places,
and [some checks are left](#what-is-left).

## The problem

A volume kept the groups that it was created with. So it could not go to faster or newer drives, and it got `ENOSPC` once its 16 groups were full, however empty the
others were. A clone and a flattening give it new groups, but with the guest stopped, and without its snapshots or its chain of backups.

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
have a piece, it reads that back, and compares it with what the source gave. It then moves the cursor `carried` in its fence. That is the only progress, so a rebuilt map just asks again.
Pieces have 16 blocks, and both ends pace them as they would a catch-up's.

**When to turn is policy,** and the model allows any moment. A move between pools turns when the first round is carried and the holder's streams are open. Until then the guest does not depend on the
goal, and a cancel costs nothing. One that is being spread, or whose source lacks headroom, turns at once, since there is no room for another layer. It gets the groups that a new volume of its size would.

**The guest does not pause.** Requests under way end in the old layer, and new ones go to streams that are already open. No step waits for a manager.

**A goal that fills** while it is being copied into is given up: the copy stops at the headroom that a catch-up leaves to guests, and the job cancels itself and says why. If both bodies are full it
waits for room. A pool in fewer than three racks has no groups, so the command is refused.

### The rules

These are the 26 of `Rule` in `testing/model/src/moves`. For each, a test leaves it out and finds a violation.

| About | Rule | Without it |
|---|---|---|
| Gaps | The new body has a fresh id. | The move can never finish. |
| | Neighbours' gaps spare it from the beginning. | The move can never finish. |
| The map | The turn is saved before it takes effect. | A rebuilt map does not know the layer that is being written. |
| | So is the end. An entry goes to the body that takes writes, under that body's id. | A rebuilt map needs a body that is erased. |
| | A rebuild goes by the newest entry, and one body's gap is no delete. So a delete erases the body that takes writes last. | A moved volume is deleted, or a deleted one returns in part. |
| | A rebuild that cannot read one body leaves the volume out if it may have turned to that one, or turned back. The stage `Turning` is saved in the old body for that. | A rebuilt map does not know the layer that has the latest writes. |
| The holder | It serves nothing until it has fenced every home. | A deposed gateway goes on in the old body. |
| | A flush waits for both bodies. A retained write is resent to its layer's home. | A saved write is lost. |
| | It reads the other body on a stream, and not as a clone's parent. | After a cut, the read overtakes a resend. |
| Readers | Each body is asked only for the layers whose home it is. | An older layer hides a newer. |
| | One that finds a body erased waits for a new grant. | It gets an error. |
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
| 1 | 1 | A full goal, a garbled copy, a delete | 351,578 | Yes |
| 1 | 0 | Those three, and rebuilds that cannot read one body | 107,863 | Yes |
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

### Where the code departs from the model

The code first departed in six places. The model has since been given the stage `Turning`, the order of a delete's purges, and the rule that one body's gap is no delete.
Its first rebuild that could not read a body found [a bug](bugs/rebuild-undoes-a-cancelled-move.md), in nine steps. These differences remain, and are argued.

| The code | Why that is safe |
|---|---|
| Exports and clones only ever read the main body. A snapshot that is taken after the turn is ready only at the end. So no reader but the holder needs two bodies. | It does a part of what the model allows. Before the end, a ready snapshot has all its layers in the main body, which is their home. After it, a reader has the new main body, or the old one and so the first homes. The model checks both. A snapshot that becomes ready later promises less. |
| A move is first only **planned**: it has its id and groups, and no new layer. That begins once any merge has ended. So servers neither stop a merge nor refuse a late order for one. | The model's rule is there to keep blocks from changing layers once they may be carried. Here every group has reported its merge as durable, and none is ordered from the plan on. A late order finds the layers that it would empty already empty, and they are sealed. A rebuilt map may not know of a merge, but it gives the groups new configs, and no merge outlasts its epoch. Half a merge changes no reader's view. Nothing is sent to a planned body, and gaps spare it from the transaction that draws its id. |
| A rebuild ignores a delete that names no body as late as the latest main one. A rebuild without the new pool may have taken the end for a delete, and saved that. | The model's rebuilds save nothing, so it has no such entry. A real delete names the body that takes writes, which is the main one or a later one, so it is not ignored. Ignoring one can only keep a volume. |
| Pieces are compared, and not digests of layers, so that the cursor can resume in the middle of a layer. | The model has one block, for which the two are the same. A sealed layer never changes, so it does not matter when each piece is compared. The cursor passes an object only once all its pieces are durable and compared, and is numbered after them, so no cut keeps it without them. A layer counts as carried only once every source has been listed to its end. |

### What it leaves out

| | The rule |
|---|---|
| Several groups, and spreading | The end needs every group of the goal. Each lists those of the source's groups that can hold its objects. A rebuild's doubt counts the groups of both bodies. |
| Leases. A read of two bodies is one step. | A source's primary gives its last page only once its epoch is older than the lease, since a deposed primary could still answer. |
| Damage at the source | As for a flattening: wait while any drive may have the block, and then carry a marker. |
| An accepted loss | Such a volume does not begin to move. Before the turn, the move cancels itself. After it, the volume stays in both bodies. |
| A goal that loses copies after the comparison | The turn, the end and the purge each need three counted copies to serve in every group of the goal. |
| Trims and patches | Above another body, a trim leaves a marker and a patch fetches its block, as in a clone. |
| A half-refused write, which pins its layer in a full source | The gateway insists on it at the turn, as it does for a handover. |
| A hostile gateway | A permit lets a layer be written only in its home. |
| Flattening, which writes a sealed layer | It and a move refuse each other. A clone that is flattening follows its parent's move. |
| Rollbacks, growth, joint snapshots, the trash, a second move | A new layer's home is the last one's. Growth applies to both bodies. The trash cancels a move that has not turned. |
| A dark pool | Between the turn and the end, a new holder needs both. So does a read that falls through. |

## Where it is

Paths are under `crates/`. All new bytes belong to release 4.

| | Code | Tests |
|---|---|---|
| Bodies and homes | `base/map/src/body.rs` | |
| The steps, spreading and the job | `core/manager/src/{decide/moves,decide/jobs/moving,mirror/moves,map_rebuild/moved}.rs` | `core/manager/tests/manager/moves.rs` |
| Carrying | `base/wire/src/carrying.rs`, `core/replica/src/copy/primary/{carrier,giver}.rs` | Only through the simulator and real clusters |
| The holder, and readers | `core/gateway/src/volume/{bodies,layers}.rs` | `core/gateway/tests/lane/bodies.rs` |
| The command | `holdfast/src/commands/moves.rs` | `holdfast/tests/cluster/moves.rs` |

The simulator's profiles `moves` and `lostmoves` borrow the stories of other profiles, while [a colleague](../testing/sim/src/mover.rs) keeps moving volumes and cancels some of the moves.
[`moveplots`](../testing/sim/src/story/move_plots.rs) makes its own: of a volume with lost blocks, or with a hindrance at every step. No other profile has any.

## What it costs

The first two were measured in the simulator's virtual time, by the tests in `testing/sim/src/story/moves/tests.rs`. Nothing has been timed on real drives, and no move has carried more than about 0.5 GB.

| | |
|---|---|
| A database's guest, moved to a slow pool and back, in three seeds | Its commits' p99 was 6.9, 16.2 and 6.3 ms on the way there, and lower on the way back. At rest in the slow pool it is 6.7, 15.7 and 6.7 ms. No request waited over 22 ms. |
| The same data in a volume of 16 GiB, and of 8 TiB | Both took 14 writes and 1.09 s. |
| A volume that was created at 10 MiB and grown to 1,027, which is 70% of a pool of 96 drives of 64 MiB. One run of real processes on simulated drives, written at full speed. | It went from 16 groups to 63 unaided, and took all its data in 43 s. Ten writes got `ENOSPC` and were repeated, since such drives fill in seconds. Without spreading, it stopped for good at 816 MiB. |

These are calculated.

- A volume of 275 GB in four groups takes about 8 minutes at a catch-up's 145 MiB/s for each, and is read once more.
- What the guest overwrites during the first round takes room in the source, as under a snapshot, and is copied too.
- Deleted snapshots give no room back until the move is over. If the source is dark after the end, that lasts until it returns or is given up.
- After the end, every reader needs a new grant. Managers wait up to ten seconds for them before the purge, so that none waits for a manager.

## What building it showed

No run has lost a write or given a wrong answer.

- **A rebuild that prefers the entry with the latest main body would lose data.** An end that was saved and then overtaken by a cancel would win. That was found by reasoning, and entries are ordered by version.
- **Spreading at first never began for a volume of most of its pool.** It was counted twice, so the pool passed for a thin one. A volume that is filling its groups is now spread however thin the pool is.
- **A gateway that heard of the end and of a new layer at once** showed its new permit to the body that it had left, whose server logged a refusal. Two of 196 seeds found that.
- **No seed had ever carried a lost block.** `moveplots` now loses blocks above older data, above nothing and beneath newer data, and checks the errors of the guest, a clone and each snapshot. It found no fault.
- 525 fresh seeds of `moves`, from 8100000, found none either.
- A volume that never moves is not affected: 15 seeds of five other profiles gave the same digests with and without this code.

## What is left

- **A loss that is accepted between the turn and the end leaves the volume in both pools for good.** It can still be read, and must be copied to a new volume. After such a loss every absent block reads as an error,
  and only the group's record says so. The other body would have to inherit that, or be given a marker for every block of the volume's size. Either is a change of protocol.
- Between the turn and the end, a snapshot is not ready, and reads do not look ahead over empty space.
- A guest that fills a grown volume faster than it is spread gets `ENOSPC` for a while.
- The model takes an intent for one step. So it lacks an end that is saved and then overtaken by a cancel, which [a rebuild without the old pool can take for the end](bugs/rebuild-undoes-a-cancelled-move.md#what-is-left).
- The two profiles have had only some hundreds of seeds. They have no upgrades, and their volumes are never spread, so only directed tests cover that.
- No fuzzer is aimed at a carrier's messages, and no test retypes a Cinder volume to a tier that exists.
- A fetch's time is not told to the steering of background work, as a catch-up's is.
- Volumes that have never been attached could now be [placed again](one-check-for-many-volumes.md#what-is-left).
