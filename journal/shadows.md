# Shadows: one flush for a commit

Built in the store, with a model (`testing/model/src/shadows`). **No command turns it on yet.** [What is left](#what-is-left) says what that needs.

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

A **shadow** is a second copy of a batch's frame and data, written beside them and saved by the same flush. Each 512 bytes of it has a **stamp**: a checksum, the session, the frame's number, and its own position and the shadow's length.

1. A batch has a shadow only if all earlier batches are durable. So any one sector of it is a seal for those.
2. There are two places, which take turns. Each is written only when the other's last write is durable.
3. A batch that is too large, or is behind another, is reported behind a seal or a later shadow. That seal is stamped too, and takes the same places.
4. A frame or data block that is bad is taken from a whole shadow, and is durable in its own place before the new superblock.
5. Otherwise the frame is torn only if it was never written, or each place has an old sector where a shadow or seal for it would lie. If not, it is doubted, and [its group decides](../crates/core/replica/README.md#writes-in-doubt) as ever.
6. An old sector beyond the first block counts only if a stamp says that the shadow reached it.
7. A recovery stamps the places afresh only behind its superblock. New places are stamped before it too.

Three guesses in the first plan were wrong.

- **It needs no ring.** [With one frame for each barrier](one-frame-for-each-barrier.md), small batches never overlap, so two places are enough. Recovery need not search for the last shadow, or guess where a garbled one ended.
- **Large batches cannot use the ordinary seals.** Those would be stale, and announce a frame long past. A large batch that rotted with its seal would then pass for torn. If instead any garbled seal were a doubt, a clean cut would raise doubts, because a seal spans sectors.
- **Later commits need not wait for a large batch's seal.** The next shadow is that seal.

### On the drive

The places come from the data area, so no drive is laid out anew. Each is an aligned run of 64 blocks, or less on a drive under 64 MiB, and holds up to 59 blocks of data. The superblock names them from format 13, which is release 4's.
They are not in the saved bitmap, and each start holds them again, as it does the spill. [The store's notes](../crates/core/store/README.md#shadows) give the bytes.

A drive changes its proof only in a recovery, with the superblock that begins the next session. So a cut leaves it with one or the other, and each session is judged by its own. A drive with no room or no two free runs, or of an earlier release, is refused and unchanged.
A recovery that finds a sector without a stamp returns the drive to seals, and records why. It cannot tell whether that was a cut or rot.

Taking the places from the journal's ring was the other way. It changes where every journal block lies, and so needs an empty journal.

## The model

It visits every history of one drive: small and large batches, barriers, cuts of either kind, cuts in a recovery, and a switch either way at any recovery. The drive may lose writes, ignore barriers, and rot anywhere.
The bounds are 3 batches with 2 cuts, 2 with 3 cuts, 2 with a cut and 2 harms, 1 with 2 cuts and 2 harms, and 1 with a cut and 4 harms. An ignored test, run once, has 2 harms with 3 batches or with 2 cuts, and 3 with 2 batches.
A group is any three such drives, of any mix of kinds, under the rules that are built. Superblocks are never harmed, and FUA is not modelled.

| A drive | Seals | Shadows |
|---|---|---|
| Says that it lacks a reported write | After two faults, of which one is a lie | The same, **or one ignored barrier** |
| Doubts one | After two faults | The same |
| Doubts after clean cuts alone | Never | Never |
| Doubts after dirty cuts alone | Never | Sometimes. It loses nothing. |

Without any one of the seven rules, a write is forgotten for fewer faults, or a clean cut costs a saved block.

### One ignored barrier

This cannot be closed. If the only flush before a report is ignored, the drive may hold nothing, whatever was written. With seals that takes two in a row.

The promises still hold through it. Such a drive is one that lies, and groups already allow for one that has lost a write without a trace. For all 27 mixes of seals, shadows and wrongly declared shadows, the model shows two things.
With one faulty drive, whatever it does, the write is read. With any rot on all three, older data is never served. Older data still takes two faulty drives and the third away or faulty too, as it does with seals.
But a drive that ignores one barrier in a thousand now lies a thousand times as often. One that ignores all of them, which is what has been observed, lies as often as before.
With FUA the frame and the shadow each have their own, so there it should still take two.

## The gain

Three stores in virtual time, with no network and one seed: `cargo run --release --example commit_waits -- 2ms barrier shadows`. Both columns have one frame for each barrier. Drives were not aged.

| p50 and p99 at 1,667 writes a second, µs | Seals | Shadows | Blocks for a block |
|---|--:|--:|--:|
| `datacenter-nvme` | 82, 121 | 45, 82 | 3.0 to 4.0 |
| 500 µs | 1,211, 1,493 | 621, 992 | 2.4 to 3.6 |
| 2 ms, with barriers or FUA | 4,995, 5,980 | 2,990, 3,978 | 1.6 to 2.6 |
| `consumer-nvme` | 7,431, 10,555 | 4,850, 7,296 | 1.5 to 2.5 |
| 2 ms, harsh | 5,113, 6,120 | 3,121, 4,149 | 1.6 to 2.6 |
| 2 ms, harsh, with FUA | 9,981, 11,960 | 5,987, 7,958 | 1.3 to 2.3 |
| 2 ms, harsh, at ten times the rate | 5,821, 7,030 | 4,247, **7,499** | 1.1 to 2.1 |

A lone commit takes one flush and not two. Streams of 1 MiB writes are not copied, and are unchanged. In the last row some batches outgrow their place, and the copies lengthen each flush.

A **harsh** drive queues FUA as flushes, serves nothing during a flush, and takes 8 µs more for each block that it saves. The usual simulated drive does none of that, so real ones should lie between the two. Those 8 µs are a guess.

## The tests

Torture runs shadows under both cuts, with switches, compaction, full drives and cuts in a recovery, and on drives that lie. Clean cuts left no doubt. With dirty ones, 87 of 600 seeds met a doubt within twelve cuts, and none lost a reported write. That is no rate for a group, which was not measured.

In one trial, which is not kept, every drive of the simulator was given shadows and clean cuts. It had to ignore the active release, so seeds that mix releases failed on that.
The other 154 seeds of `stall`, 18 of `cuts` and 28 of `mixed` passed. Of those 154, 3 were [late](late-failovers.md), where seals have about 4%.

## What is left

1. An offline command that opens a drive with `OpenOptions::tears_cleanly`. Servers pass `None`, and so already keep what it chose.
2. `Store::proof` in each drive's report, so that `status` can name one that has returned to seals. `pull-test` should say whether a drive tears cleanly.
3. The simulator: drives of both kinds under both cuts, and an excuse for a wait beside a wrongly declared one. Count how often a busy group then waits, with and without a dead drive.
   `doubt::has_rotted` assumes that no cut makes a sealing drive doubt. With a wrong declaration, `trust-survivor` may then keep a longer history whose last write is damaged. That needs a look.
4. Clean cuts for real processes (`sim::power_cut`), rows with shadows in `scripts/bench-commits`, the independent check, and the guide.
5. Overlapping FUA writes would need more places, since rule 1 lets only one shadow be in flight.
