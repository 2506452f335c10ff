# A hostile review of the store and of drives

The reviewing model wrote none of these fixes. "By reading" means that nothing was run to confirm it.

## The undo log

**What was tried.** `undo::` in the store's torture is new. It has an exact model of each tail and of what lies beneath it, with three groups, three layers, deletes, erasures and final restores, on drives that
fill up, page and compact. It checks reads through layers and listings after every step, and cuts the power or kills the process at any moment. After each cut the store must be exactly some prefix of its steps.
It found nothing, in the suite's seeds or in 1,500 others.

**What held, by reading.**

- A block that a saved tail names is freed only by a later checkpoint, and compaction leaves its segment alone.
- `drive check` settles tails, but writes only to memory, so it spares an old copy's undo log.
- A merge's prune is final, and settles the move that it relies on in the same record.
- The memory of all tails is bounded too, by the rows that a checkpoint can save and by its share of the journal.
- A replay can take a block further back than the running store did, if that had settled unasked. That now needs a tail of 4,096 changes, and never goes further than the caller asked.

**What broke.** A [full drive kept nothing](bugs/full-drive-keeps-nothing.md), which was known. It is fixed, also for [a drive without free rows](bugs/drive-without-free-rows.md).

## Full drives, the journal and ownership

**What held, by reading.** The reserve's tiers, the second reading of a gap in the journal, the claims of twin paths, and the two kinds of probe.

**What broke.**

- An owner [that could not reach its device](bugs/two-servers-share-a-device.md#an-owner-that-could-not-reach-the-device) kept its lease for ever. That is fixed.
- One [suspended merge](bugs/merges-stop-half-way.md#a-merge-that-is-suspended) could stop the others on a drive of any size. It now takes a small drive, or 64 such groups.

## Known bugs that were looked at again, and left

| Bug | Why |
|---|---|
| [A write that is held up](bugs/two-servers-share-a-device.md#a-write-that-is-held-up) | The argument stands. To be safe, a new owner would have to shun for ever every block that the old one might be writing. |
| [An idle drive that hangs only on barriers](bugs/idle-drive-hangs-on-writes.md) | Only a barrier can show it. To find it within a second, every idle drive would need several a second, and a slow one would pass for a hang. One every few seconds would still break the promise. No data is at risk. |
| [Overwrites that outrun a merge](bugs/overwrites-outrun-a-merge.md) | Writes already wait while room is on its way. A write that waited for a merge which has yet to begin would hold up the seal of its own layer, and would wait for ever without managers. |
| [A group with far larger entries](bugs/sparse-copy-is-begun-for-ever.md) | It needed a new format, and has since been fixed. |
