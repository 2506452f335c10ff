# Shadows: one flush for a commit

Built in the store, with a model (`testing/model/src/shadows`). An operator [declares](../docs/guides/one-flush.md) that a drive tears cleanly.

## The problem

[A seal](sealing-the-last-write.md) tells a last write that has rotted from one that a cut has torn, and costs every commit a second flush.

With one flush, all of a write's blocks are in flight together. If a cut can ruin them all, the drive then holds just what it would if the write had been saved and had rotted. Older data is wrong for one history, and a wait for the other.
So no design has one flush, no silent older data and no waits where a cut is **dirty**, and leaves garbage or unreadable blocks. A **clean** cut leaves each sector old or new, and cannot imitate rot.

## The options

A separate model run compared these for one write on three drives. `r` is a rotten place, `l` a lost write, and `/` separates drives.

| | Flushes | Least harm that silently gives older data | A wait after a cut alone |
|---|--:|---|---|
| Seals | 2 | `rl/rl/away`, `rl/rr/rr` | Never |
| Report before the seal | 1 | `r/r/away`, `r/r/r` | Never |
| Write only over known contents | 1 | `l/l/away`, `l/r/r` | If dirty |
| The record twice | 1 | `r/r/rl` too | Even if clean |
| **A shadow** | 1 | As seals | If dirty |
| A shadow, waiting only if all doubt | 1 | `rl/rr/away` too | If dirty, and less often |

## The design

A **shadow** is a second copy of a batch's frame and data, written beside them and saved by the same flush. Each 512 bytes of it has a **stamp**: a checksum, the session, the durable point, the frame's number, and its own position and the shadow's length.

1. A batch has a shadow only if all earlier batches are durable, or have their own. Any one sector of it is a seal for the durable ones, and for no others.
2. The places take turns, and all but one may be in flight. With barriers there are two, and with FUA eight.
3. A batch that is too large, or is behind another, is reported behind a seal or a later shadow. That seal is stamped too, and takes the same places.
4. A frame or data block that is bad is taken from a whole shadow, and is durable in its own place before the new superblock.
5. Otherwise the frame is torn only if it was never written, or each place has an old sector where a shadow or seal for it would lie. If not, it is doubted, and [its group decides](../docs/design/current-copies.md#doubts) as ever.
6. An old sector beyond the first block counts only if a stamp says that the shadow reached it.
7. A recovery stamps the places afresh only behind its superblock. New places are stamped before it too.

Three guesses in the first plan were wrong.

- **With barriers it needs no ring.** [With one frame for each barrier](one-frame-for-each-barrier.md), small batches never overlap, so two places are enough. Recovery need not search for the last shadow, or guess where a garbled one ended.
- **Large batches cannot use the ordinary seals.** Those would be stale, and announce a frame long past. A large batch that rotted with its seal would then pass for torn. If instead any garbled seal were a doubt, a clean cut would raise doubts, because a seal spans sectors.
- **Later commits need not wait for a large batch's seal.** The next shadow is that seal.

### On the drive

The places come from the data area, so no drive is laid out anew. They are made of eight aligned runs of 64 blocks, or less on a drive under 128 MiB, which need not be neighbours. The superblock names them from format 13, which is release 4's.
They are not in the saved bitmap, and each start holds them again, as it does the spill. [The store's notes](../crates/core/store/README.md#shadows) give the bytes.

A drive changes its proof only in a recovery, with the superblock that begins the next session. So a cut leaves it with one or the other, and each session is judged by its own. A drive with no room or too few free runs is refused and unchanged.
A recovery that finds a sector without a stamp returns the drive to seals, and records why. It cannot tell whether that was a cut or rot.

Taking the places from the journal's ring was the other way. It changes where every journal block lies, and so needs an empty journal.

### The setting

It is on the drive, and is changed offline. A setting of the server would have had to say when a drive that had found garbage may try again.

At first a drive of an earlier release was refused. But a format cannot know the active release, so every new drive is of the earlier one, and an idle drive hears of a later one only at a checkpoint.
Waiting for the release would have needed a restart after the first start, or a change of proof without a recovery, which the model does not cover. So a declared drive takes format 13 at once, and its superblock says that
the store's release has not risen. Taking the declaration back returns it to format 12.

`pull-test` could not tell an old sector from garbage in its first lap. So it now writes a known lap first, and then judges every sector of its ring.

## The model

It visits every history of one drive: small and large batches, barriers, cuts of either kind, cuts in a recovery, and a switch either way at any recovery. The drive may lose writes, ignore barriers, and rot anywhere.
The bounds are 3 batches with 2 cuts, 2 with 3 cuts, 2 with a cut and 2 harms, 1 with 2 cuts and 2 harms, and 1 with a cut and 4 harms. An ignored test, run once, has 2 harms with 3 batches or with 2 cuts, and 3 with 2 batches.
A group is any three such drives, of any mix of kinds, under the rules that are built. Superblocks are never harmed.
Overlapping shadows have three places, with 3 batches and a cut, or 2 with a cut and 2 harms. An ignored test, run once under clean cuts, has 4 batches, which go round the places, 2 with 2 cuts, and 3 with a harm.
FUA is modelled only as a barrier that covers some first batches, with a cut that may find any of the rest finished.

| A drive | Seals | Shadows |
|---|---|---|
| Says that it lacks a reported write | After two faults, of which one is a lie | The same, **or one ignored barrier** |
| Doubts one | After two faults | The same |
| Doubts after clean cuts alone | Never | Never |
| Doubts after dirty cuts alone | Never | Sometimes. It loses nothing. |

Without any one of the eight rules, a write is forgotten for fewer faults, or a clean cut costs a saved block.

### One ignored barrier

This cannot be closed. If the only flush before a report is ignored, the drive may hold nothing, whatever was written. With seals that takes two in a row.

The promises still hold through it. Such a drive is one that lies, and groups already allow for one that has lost a write without a trace. For all 27 mixes of seals, shadows and wrongly declared shadows, the model shows two things.
With one faulty drive, whatever it does, the write is read. With any rot on all three, older data is never served. Older data still takes two faulty drives and the third away or faulty too, as it does with seals.
But a drive that ignores one barrier in a thousand now lies a thousand times as often. One that ignores all of them, which is what has been observed, lies as often as before.
With FUA the frame and the shadow each have their own, so there it should still take two.

## The gain

Three stores in virtual time, with no network and one seed: `cargo run --release --example commit_waits -- 2ms barrier shadows`. Drives were not aged. The middle column is the first design, with two places of 64 blocks.

| p50 and p99 at 1,667 writes a second, µs | Seals | One small shadow at a time | Now | Blocks for a block |
|---|--:|--:|--:|--:|
| `datacenter-nvme`; now with FUA | 82, 121 | 45, 82 | 45, 51 | 3.0 to 4.0 |
| 500 µs | 1,211, 1,493 | 621, 992 | 621, 992 | 2.4 to 3.6 |
| 2 ms | 4,995, 5,980 | 2,990, 3,978 | 2,990, 3,978 | 1.6 to 2.6 |
| 2 ms, with FUA | 4,995, 5,980 | 2,990, 3,978 | **2,000, 2,373** | 1.6 to 4.0 |
| `consumer-nvme` | 7,431, 10,555 | 4,850, 7,296 | 4,853, 7,286 | 1.5 to 2.5 |
| `consumer-nvme`, with FUA | | | 3,884, 5,283 | 3.8 |
| 2 ms, harsh | 5,113, 6,120 | 3,121, 4,149 | 3,121, 4,149 | 1.6 to 2.6 |
| 2 ms, harsh, with FUA | 9,981, 11,960 | 5,987, 7,958 | 3,434, 5,530 | 1.3 to 3.8 |
| 2 ms, harsh, at ten times the rate | 5,821, 7,030 | 4,247, 7,499 | **4,217, 5,761** | 1.1 to 2.1 |

A lone commit takes one flush and not two. Streams of 1 MiB writes are not copied, and are unchanged. Overlapping is not always a gain: on `consumer-nvme` at ten times the rate, p99 is 8.9 ms with FUA and 7.3 with barriers.
There each commit waits for the slowest of up to seven writes ahead of it, and a batch soon outgrows a small place.

A **harsh** drive queues FUA as flushes, serves nothing during a flush, and takes 8 µs more for each block that it saves. The usual simulated drive does none of that, so real ones should lie between the two. Those 8 µs are a guess.

## On real processes

With one frame for each barrier, the databases' p99 was still 5.1 and 14.4 ms, where the stores alone took three flushes. We suspected checkpoints, the simulated drive's timers and the flush's second round. It was two other things.

- **A transaction waits for the append ahead of it.** That doubles every figure, the floor's too. Three flushes and three more are 12 ms.
- **The first shadows were too small for databases.** A log record has 2 to 8 blocks, and a checkpoint writes hundreds at once. So at 2 ms, batches often outgrew 59 blocks and were sealed, and p99 gained nothing.

Each change by itself, for the databases at 2 ms. These are medians of three runs on 8 shared cores each, with guests that sleep:

| In ms | p50 | p99 |
|---|--:|--:|
| Seals | 9.3 | 17.3 |
| Places of 64 blocks | 8.0 | 16.9 |
| Places of 256 blocks | 5.8 | 11.6 |
| FUA, with seven shadows in flight | 3.8 | 9.7 |

Streams reach a store in writes of 64 blocks, and would now fit. So a batch with two of those is not copied.

[The manual](../docs/performance.md) has the tables. A first set of runs at 500 µs is not in it: the host kept the cores waiting for 50 to 80 s in each, and one p99 was 82 ms.

At 500 µs the floor's own peak p99 is 1.3 ms, of a budget of 1.5. Shadows take 1.8. The databases' p50 falls by a quarter, but their p99 hardly moves, and FUA does not move it either. So that tail is not spent on flushes. It was not traced.

Drives with seals are no slower for any of this. `drive bench` on tmpfs made 153,000 to 171,000 writes a second at depth 64 before, and 164,000 to 174,000 after. At depth 1 it made 71,000 to 82,000, and 75,000 to 80,000. Those are three runs each, in turn.

A lone commit takes about 0.9 ms beyond its flushes in every row: at 500 µs, 2.0 ms with seals and 1.4 with shadows. At 20 commits a second each process has gone to sleep, which is the likely cause. The floor's lone commit took 6 to 7 ms there, which was not explained, so it is no yardstick.
Aged drives write about one block more for each than fresh ones, with seals or shadows. Compaction is 0.7 of that.

Holding each barrier back for a moment, so that a log's next append catches it, was not tried. It would lock the drives in step only where every flush takes the same time, as simulated ones do and real ones do not.

## A wrong declaration

A drive that finds garbage after a cut doubts its last write just as one with a rotten seal does. So `doubt::has_rotted` can now be true after a cut alone. Its uses were read again.

- **It makes a group wait** for a missing drive, or for `trust-survivor` if two drives doubt. That is the stated cost.
- **It makes `trust-survivor` keep a longer history whose last write is damaged.** No cut leaves a damaged write in a history, so that takes rot on a second drive too. The write's blocks then read as errors, although it may never have been saved.
  Going back instead would serve older data if it was saved, and the drives hold the same in both cases. So that stays. A rotten seal beside rot costs the same.

How often does a group then wait for an operator? In the simulator a database keeps one group's drives flushing, at 2 ms and with barriers, and every server loses power (`how_often_a_busy_group_waits`, with these numbers of seeds).

| Drives | Cuts | All return | One drive is dead | The same, and gateways keep their power |
|---|---|--:|--:|--:|
| Seals | Dirty | 0 of 500 | 0 of 500 | 0 of 500 |
| Seals | Clean | 0 of 10 | 0 of 10 | 0 of 10 |
| Shadows | Clean | 0 of 200 | 0 of 200 | 0 of 200 |
| Shadows | Dirty | 0 of 150 | **32 of 150** | **26 of 150** |

The operator did what `status` said, and no run lost a block or broke a promise. The earlier estimate was 20% with a dead drive and 0.15% without. Gateways help little, probably because a garbled frame names no writer. How dirty a simulated cut is remains a guess.

## The tests

Torture runs shadows under both cuts and both sync methods, with switches of each, compaction, full drives and cuts in a recovery, and on drives that lie. Clean cuts leave no doubt, and dirty ones lose no reported write.

The simulator's seeds from a billion on [have shadows](../testing/sim/README.md#what-a-seed-draws). 1,340 of them passed, in ten profiles, with right, mixed and wrong declarations.
Three directed plots assumed that a last write's data can rot while its drive knows that it was whole. A shadow mends that, so one now gives that drive seals, one has only seals, and one accepts either advice.

## What is left

1. No real drive has been pulled, or timed with overlapping FUA writes.
2. The budgets at 500 µs are missed. What the databases' tail waits for there is unknown, and so is the floor's lone commit.
3. A batch that outgrows its place costs all its commits a second flush. Its first part could have a shadow of its own.
4. Changing the declaration stops a server. A reload could reopen one drive instead.
