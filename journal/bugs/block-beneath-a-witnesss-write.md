# The block beneath a witness's cut-off write died with the counted copies

**How it showed.** A witness went dark with an unsaved write, and the hypervisor died too. The group went on with another witness, and lost its counted copies before that one had widened its
delta. The old copy and the two witnesses restored the group, but the block beneath that write read as an error. That was so even if the old copy had the block intact.

**The cause.** Only a drive that held every earlier write [kept the blocks beneath](block-beneath-a-cut-off-write.md) its unsettled ones. All that the earlier witness could say of such a block was that it had
a later write. The successor could not tell whether that hid a saved one, so it made a marker.

**The fix.** Every witness keeps what lies beneath once it has its delta, and a successor asks an earlier witness for its blocks as they were at the next delta's base. That is only a read.
A witness that is named again takes its cut-off writes back first, because its next delta may begin after them. [The replica's README](../../crates/core/replica/README.md#taking-a-write-back) has the rules.

The danger is a wrong answer. A witness lacks the writes from before its base, and the pull that later fetches them passes over any block that a new write has touched. Beneath that write
the block stays stale. So a drive makes all such writes final before it claims to hold more of the past, and while the group serves it first waits until they are settled anyway.

**Other bugs that end here.**

- A new copy kept nothing beneath the writes that were in flight as it became whole. The same wait ends that.
- The repair of an unsettled write was final. It now lies on top of that write, and both are taken back together.
- A successor kept a *marker* for a cut-off write of its own. A repair could then have fetched that write from another old copy, after a guest had read the block beneath. We found that by reading.

**What would not do.**

| Option | Why not |
|---|---|
| The successor keeps its own block where the witness has a later write | The witness may have had a saved write to that block too. |
| The earlier witness takes its writes back for the successor | Nothing shows that they were cut off. They may be saved, and the attempt may be abandoned. |
| Each entry of a tail says from which base its block is right | It changes the drive's format, and one base cannot describe a witness that has stretches. |
| `Store::settle` makes the writes over a gap final | It journals nothing if the store has settled them unasked, and a power cut would then bring them back. |

**Tests.** `testing/model/src/undo.rs` has witnesses now, and fails without either of two new rules. In `copy/member/delta/tests/cut_off_writes.rs` the earlier witness is a real member with its own store. The
known bug's test played that witness with a table of blocks, which could keep nothing, so the first test there replaces it. The simulator's plot is `earlier-witness-has-a-tail`.

| A careless version | Its planted bug |
|---|---|
| Keeps nothing on a witness, or does not ask for it | `witness-keeps-nothing-beneath`, `earlier-witness-hides-a-saved-block` |
| Leaves a cut-off write to be settled | `witness-keeps-its-cut-off-write` |
| Believes what lies over a gap, once that is filled or while it is a successor | `gap-is-filled-beneath-a-write`, `successor-believes-its-gap` |
| Does not wait | `gap-is-filled-too-soon` |
| Keeps nothing beneath a delta's blocks, or a repair | `delta-replaces-what-lies-beneath`, `repair-replaces-what-lies-beneath` |
| Keeps a cut-off write's marker | `successor-keeps-a-cut-off-marker` |

Two older tests of widening now have their writes settled first. One that gave a successor a history without its own writes, which no primary does, now gives it the right one. The plot
`only-whole-copys-tail-rots` failed in 1 seed of 20 when the seeds were dealt out anew: a witness was slow to restart and was dropped, and the other cannot prove alone that nothing was saved.
An operator may trust it in that case, and only then.

**Rerun.** On real processes the outside check's story `earlier-witness` depends on timing. With cut-off writes it gave errors in 1 run of 2 before the fix, and in 0 of 3 after it.

**The cost.** A witness's store holds overwritten blocks a moment longer. A widening or a witness's catch-up ends up to one heartbeat later. The wire protocol changed.

**The review** looked for a stale block beneath pulled blocks, stretches, repairs and abandoned attempts, and found none. It found the changed tests as strict as before. A witness that took
its writes back did not look at what it had uncovered, and so could forget a marker. It now does.

**What is left.** A history remembers where its last four epochs ended. What a witness does after more than that [has its own entry](witness-misses-four-epochs.md).

## A gap that is filled while the group peers

Nothing can be settled while a group peers. So a witness that filled its gap then made all its unsettled writes final. If that attempt fails, such a write is cut off
after all, and the counted copies are destroyed before another witness has widened its delta, the block beneath reads as an error. It is never stale.

**What is fixed.** The group does not wait for a widening, or for a witness's catch-up in the background. Those waited for their writes to be settled only if the epoch had begun to serve. Now they also
wait while it peers, provided that the drive has a gap and unsettled writes. It happened 114 times in 955 seeds of the profiles `witness`, `tails`, `twolost`, `succession` and `mixed`.
The tests are `a_witness_that_catches_up_while_peering…` and `a_catch_up_that_waited_for_the_peering…`, and the planted bug is `gap-is-filled-while-peering`. With the fix, 300 seeds of each of those profiles passed.

**Its cost.** Such a sync ends when the group serves, and not before. If that attempt fails, the next one compares those blocks again. Until then the group still needs the earlier witness, or the old copy.
So if a peering is held up, and that drive is destroyed along with the counted copies, the group needs an operator although this witness has pulled all the data. A catch-up always had that window,
and it is now longer by the rest of the peering. No format changed.

**Its review** looked for a peering that waits for such a sync, and for a wait that an idle group never ends, and found neither. It ran 300 new seeds of each of eight profiles, and none failed. It found the longer window.

**What stayed open at first.** Three syncs could not wait, because the group waits for them: a lone survivor's delta from an earlier base, a recruit's, and a successor's. They still make the whole tail final.
The model's `FillGap { is_awaited: true }` is that step. There are two cases, each with a test named `known_bug_a_witness_that_fills_its_gap_while_peering…`:

| The block beneath the write | The test ends in |
|---|---|
| Is newer than the gap, so the witness had it | `gives_up_the_block_beneath` |
| Is older, so only other drives have it | `hides_the_old_copys_block` |

**The attempt that failed.** Before such a sync ended, the drive read the version of each block beneath its whole tail (`read_as_of` zero). It settled the tail as far as the last write that lay over a block no newer
than the delta's base, and repeated that until none was left. That took about 50 lines and no change of format. It passed the first of those tests, all the crate's others, and the 955 seeds. We took it out for two reasons.

- **It served a stale block.** A tail can hold a block from an abandoned sync that is older than the cut-off write beneath it. The lowest version is then newer than the gap, while the write on top still
  lies over the gap. Taking that write back uncovered an old block on a copy that called itself whole. `a_write_over_a_gap_is_final_even_if_a_newer_block_lies_further_down` shows it, and no seed did. A second
  read, as of the base, might close that hole. We did not build it.
- **It cannot end the bug.** It does nothing for the second case. And the store settles only a prefix, so one write over the gap takes all the earlier ones with it. In those seeds 84 such syncs met 854 blocks with
  unsettled writes. Beneath 418 the block was newer than the gap, and 242 were kept.

A whole fix would fetch the true block beneath each such write from the source, and store it beneath the tail. No pull can ask a whole copy for that, and no record of the store's journal can put it there. So it changes both
the wire protocol and the drive's format. That has not been tried.

**The fix** was to stop waiting for two of those syncs. A member that has a delta keeps its base while the group peers, and widens it afterwards, as a standby always has. A recruit with writes over a gap does not finish, so
after one silence it is made a witness, and catches up while the group serves. That costs it about 0.4 s, and the earlier witness is needed for longer. Both tests now keep their block. The planted bugs are `base-falls-while-peering` and
`recruit-fills-its-gap`. Two older tests showed that those syncs uncover nothing stale. They still do so for a recruit after an accepted loss, which cannot be made a witness.

## A successor's gap

A successor cannot be made a witness, so it still made its tail final. That cost a block if the written-off copies returned, went on without that write, and were then destroyed.

**The fix** is the whole one that is described above. It proved small, because an earlier witness could already answer as of the next delta's base. The successor now reads its own side as of that version too, and a new record of the
store's journal puts what differs beneath its tail. If the last delta reaches into its gap, that drive is first asked in the same way. The successor checks for itself that its suppliers cover the gap, and otherwise makes its tail final as before. That
is so only if the last delta ends before its own begins, which takes an old image.

| Option | Why not |
|---|---|
| Take the write back, store the block, and store the write again | A cut in between loses a write that may be saved, and that no other drive has. |
| Let those writes be taken back only as far as the drive was whole, like pulled ones | It helps only once the next witness has widened its delta. |
| Have the next witness take a wide delta before the group serves | A late witness is dropped, and the group could then not be restored at all. |

Writing it showed one trap. A pull takes back a write that its source shows was cut off, and that would have taken the later write on top along with it.

The tests are `a_successor_fills_its_gap_beneath_its_unsettled_writes` and its neighbours. The planted bugs are `successor-passes-over-its-gap` and `later-write-is-taken-back-with-an-earlier`.

**A successor without a gap had the same loss,** which we found by reading. It pulls only the newest write to each block, so it can take that back only as far as it was whole before. If the returning copies went on from a
write in between, their new witness's delta began there, and the successor marked the block as lost, although the first witness could show that nothing else had touched it.
It now says how far it is intact beneath its pulled writes. If earlier deltas reach that far, it stops claiming more, takes those writes back, and takes the deltas like any old copy. The planted bugs are `pulled-write-is-not-taken-back` and
`successor-claims-what-it-took-back`. If the first witness is destroyed too, which makes three drives, the block still reads as an error.

## Attacked by a separate model run

Nothing broke. Three tests were added or widened.

- `a_successor_has_the_right_blocks_wherever_its_writes_were_cut_off` plays 768 histories, some after an attempt that was abandoned or had finished.
- The store's campaign of tails now makes changes beneath them too, among its checkpoints and cuts.
- `a_change_beneath_a_tail_is_whole_or_absent_after_a_cut_at_any_moment` does so on a nearly full drive.

By reading, the new record is gated by the drive's format: a recovery makes a superblock of format 11 durable before it writes any record, and release 1 refuses that.

**One doubt is left.** A pull reads its own side, and stores the answer later. If the store settled the write on top in between, the older block would replace it. During a roll-forward the store does that only to a tail of 4,096 changes.
By our count a successor has at most about 3,400, its own and pulled. We did not test that, and more credits would raise it. No story on real processes is aimed at a successor with a gap.

Since a successor fills its gap beneath its writes, no test fails without `Sync::judge_writes` alone. Its planted bug now removes both rules. That function may have become needless, which has not been shown.
