# Trims over nothing

A trim still leaves no marker where there is nothing to hide. The directory, and the refusals that protected it, went when
[the index began to page](store-index.md).

## The problem

A trim in any layer but the lowest left a marker object for each mebibyte, in case something lay beneath. The directory is in memory
and bounded: a 256 MiB drive lists 3.5 GiB of objects, and a 15 TB drive little more than its size. `mkfs` discards the whole volume,
so one `mkfs` on a large, nearly empty clone filled it, and then every volume on those drives got ENOSPC. Charging the markers
([the review](review.md)) had stopped the groups from wedging, but not that.

## Who knows what lies beneath

**The volume's own layers** of one mebibyte are all in one group, and the store lists them from memory. So the primary leaves no
marker unless this or a lower layer has the object, or will have once the numbered writes are applied. Overlapping requests keep their
order across layers, so no older write can arrive beneath it afterwards. The primary is not told which layers show through, and so
sometimes leaves a marker that is not needed. That is bounded by the objects that were ever written.

**A clone's parents** are in other groups. These were weighed, and only the last was built.

| | Why not |
|---|---|
| Keep trimmed ranges in the volume's record or in a note | Every read would consult them, and they would need snapshots, syncs and bounds of their own. |
| Let the clone's primary ask the parent's | Groups do not talk to each other, and one would wait on another's failover with a write in hand. |
| Fetch a map of the parent's objects at attach | One more message, and a bitmap for each clone, to save a round trip on a rare request. |
| Ignore discards, as a disk may | We promise that a trimmed block reads as zeros. |
| **The gateway asks the parents about each piece** | |

It is the read without data that a block-status query makes, and the trim waits for it just as a partial write does. A parent never
changes, so the answer is retained with the trim, and a restarted gateway need not ask again. The price is a round trip, and that a
clone's trim now waits while its parent's group is down.

Dirty bitmaps stay right: a trim that leaves nothing has changed nothing that any snapshot reads.

## Trims that do hide something

A thousand clones of a full image can still ask for more markers than fit. So a store calls its directory **crowded** before it is
full, and then trims that would add an object are refused while writes go on. A fixed share was rejected, because a large drive with
dense data rightly uses nearly all its rows, and QEMU pauses a guest on ENOSPC. The line is the last quarter, or the rows that would
list all the data that still fits, whichever is less.

The first draft let such trims wait while the store was reclaiming space, as writes do. But a store that others keep writing to is
always reclaiming, so they would have waited for ever. They are refused at once.

At first a crowded drive refused such trims for all its volumes, and the simulator found a clone's one small zeroing refused because
of its neighbour. Now streams that have added few objects go on until a quarter of the rest is used.

**What remains:** beyond that every volume's such trims are refused, and `status` names the drive but not who filled it. A tenant can
also still fill the directory by *writing* one block in each mebibyte. There are no quotas.

## Evidence

On three drives of 256 MiB and a busy machine (`cargo nextest run --release -p holdfast space::`, one run):

| 64 GiB trimmed, with 8 MiB of data beneath | Before | Now |
|---|---|---|
| Over a snapshot | ENOSPC and a full drive, even with no data | 0.5 s |
| In a clone | not tried | 2.4 s |

With 512 objects trimmed after each of ten snapshots, the later trims get ENOSPC, and a neighbour then writes half a drive.
`holdfast simulate --profile discards` does the first under faults, and then the second; seeds 1000..1500 pass.
The old behaviour is kept as the planted bugs `markers-over-nothing`,
`clone-marks-every-trim` and `markers-fill-the-directory`.
