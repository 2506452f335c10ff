# The block beneath a cut-off write died with the other copies

**How it showed.** A copy went dark with a write that no other drive had, and its hypervisor died too. The group went on with a witness, and then both counted copies were destroyed. The old copy
and the witness restored the group, but the block beneath that write read as an error. In a staggered cut of a site, every primary in the first dark rack can have such writes.

**The cause.** A write replaced the saved block on each copy as soon as it arrived. It could not be kept in that block's place, because a later guest may have read the older one. So from then on
the saved block was on two drives, and nobody knew which blocks those were.

**The fix** is an undo log that copies no data. The store never overwrites in place, so it only has to put off forgetting. An unsettled write waits in its group's [tail](../../docs/design/on-disk-format.md#tails), above the
index, and a checkpoint saves the tail apart. Where a marker would displace a block, the copy first [takes back](../../crates/core/replica/README.md#taking-a-write-back) its newer writes. That also spares the
block beneath when a copy returns to a group that has lost it in some other way.

**What would not do.**

| Option | Why not |
|---|---|
| Read each block and save it before it is overwritten | A read in every commit, and twice the writes. |
| Hold each checkpoint back until its writes are settled | One stalled group would stop all the groups of its drive. |
| Keep the cut-off write, unless the volume has been attached again | It is attached again as soon as its guest restarts. And a guest that lives on may have been refused that write. |
| Give the witness each old block that a new guest reads | While a rack is dark, every boot would be written to the witnesses. |
| Keep the block beneath every unsettled write | On a copy that is catching up, that block may be stale or absent, and the catch-up skips it. The model shows the wrong answer. |

**Tests.** `testing/model/src/undo.rs` fails without any one of three rules. The store's torture has a model of what can be taken back, and runs its power cuts with unsettled changes too. The simulator's
profile `tails` destroys the other copies, and the plot `old-copies-have-a-tail` has lost its excuse. The plot about a successor's marker now has that copy's store settle first, so that there still is a marker.
`a_successor_gives_up_only_the_writes_that_an_epoch_has_gone_on_without` now expects the block beneath, and a new test expects the marker where nothing was kept.

Seed 10 of `lastcopies` then failed, on a race that is older. The primary asked a counted copy for a block, and that copy fetched it from a returning drive a millisecond later, just before the
primary answered with an error. No primary can exclude that. So the simulator no longer blames one for a block that another drive was sent during that very read.

| A careless version | Its planted bug |
|---|---|
| Keeps nothing, for an operation or for a sync | `write-replaces-what-lies-beneath`, `sync-replaces-what-lies-beneath` |
| Believes what lies beneath on a copy with a gap | `stale-block-is-kept-beneath`, `gap-beneath-a-sync-is-ignored` |
| Leaves a tail out of a checkpoint, or removes its volume's row | `checkpoint-forgets-tails`, `tail-loses-its-volume` |
| Lets a tail hide a later, final change | `tail-hides-a-restore` |

**The cost.** A write's journal record is about ten bytes longer, and a checkpoint under load writes a page or two more. Overwritten blocks are freed a moment later. Each read looks through its
group's writes in flight. None of this has been timed. The drive's format changed.

**Rerun.** The outside check's stories `cut-off-write` and `rotten-tail` each passed in 1 run of 1. Of seeds that the suite does not use, 0 of 500 failed in `tails`, and 0 of 400 in `attrition`.

**The review of the store** found no defect, by reading and in 300 seeds of a torture with several groups, full drives and cuts at any moment. It noted that a change which the store has settled unasked can be
unsettled again after a cut, which takes no block back further than its caller asks. And a tail's memory is bounded only for each group.

**What is left.**

- A drive that was short of room kept nothing, which has [since been fixed](full-drive-keeps-nothing.md).
- Nor did a standby, a new copy that was just becoming whole, or a repair. Those have [since been fixed](block-beneath-a-witnesss-write.md).

**The review** looked for a stale block that a taking back could uncover: beneath a merge's prune, a link, a sync's own blocks, and in a replay after the store has settled unasked. It found none. Its plot cut writes off up to three times, interrupted
the returning copies, and then destroyed or rotted the counted ones. None of 646 seeds failed, and 175 took a write back or gave one up. The plot had no snapshots and no full drives. The auditor now forgives a little more, but only for a drive other than the primary that was sent that very block during the read.
