# A second review of tails, full drives and the gate

This one looked for what the reviews of [witnesses](review-witnesses.md), [the store](review-store.md) and [copies](review-copies.md) had missed, above all where their fixes meet.

## What broke

| Finding | Now |
|---|---|
| A witness [took saved writes back](bugs/witness-misses-four-epochs.md#it-took-saved-writes-back) if only a break showed where its epoch had ended | Fixed |
| Without a break it [kept a cut-off write](bugs/witness-misses-four-epochs.md#it-kept-a-cut-off-write), which was known | Fixed, and since then on a successor too |
| A full successor or recruit [waits for room](bugs/full-drive-keeps-nothing.md#the-last-writes-are-held-twice) that it does not need | Narrowed, and open with a test |

## What held

All of this is by reading.

| Suspicion | Why it holds |
|---|---|
| A gap in a delta yields an old block | Whatever is no newer than the base is never taken from a witness. Each step that lowers the base first makes the writes over the gap final. |
| A tail is settled between a source's two reads of a block | The successor then sees a write that is too new, and makes a marker. |
| A merge or a rollback lies in a witness's tail | Merges wait while there is a witness and an old copy. A prune raises the base of its deltas and stretches before it is applied. |
| A snapshot's seal lies there | Of an earlier witness's fences only deletes are taken, and it is read one layer at a time. |
| A witness took writes back for an attempt that was abandoned, and then seconds a voter | An authority lacked those writes, so they were not saved. |
| A tail on a witness's full drive holds up its group | A standby leaves at 95%, long before the last of the reserve. |
| A rebuild of the map turns a copy that is left alone into one that is let go, and so releases it | Orders that release it also carry the route that names it, and the drive reads that first. |
| The gate's new refusal trips the assertion in `enforce` | Each removal of a member asks the gate first, about the record as it was. |

Drives that appear late, and the lease on a device, were only skimmed.
