# A marker replaced a block that only its copy's head vouched for

**How it showed.** By reading, and then in a unit test. A successor marks the block beneath its own cut-off write as lost, with the delta's base as
a bound. A second old copy returns, which has that block. The marker replaced it, and the last good copy was gone.

**The cause.** A block is proven by its copy's `settled`, which is saved once a second. After a power cut it can lie before the bound, although the
copy holds every write up to its head.

**The fix.** Each copy records how far it is `intact`. That is to its head, from the end of a sync until the next one that takes writes back or lets
operations move the head. Such a sync first records the last write that the copy and its source share. A block is proven through that point, in a sync, a delta, a
roll-forward and a repair alike. The same record ends a neighbouring bug: an old copy could pass for holding a delta's base by its head, although an abandoned
sync had taken back a write from before that base.

**What would not do.**

- Believing the head alone gives a wrong answer. An attempt at peering undoes an unsaved write on this copy and is abandoned. The history that has the write
  wins, and later loses it. The copy would then prove the block beneath.
- Markers that say whether their version was saved, which was our first idea, fail in the same story, since that write is saved in the end.
- Raising `settled` when the copy returns needs the source's lineage to remember that epoch, and it remembers four.

**Tests.** `testing/model/src/proofs.rs` fails without any one of three rules. `a_marker_spares_a_block_that_only_its_copys_head_vouches_for`,
`what_a_head_vouched_for_outlasts_a_catch_up_that_has_moved_it`, `a_head_does_not_vouch_for_a_write_that_a_sync_may_have_taken_back` and
`a_repair_is_told_what_a_head_vouches_for` catch the planted bugs `head-proves-nothing`, `moved-head-is-a-proof`, `head-vouches-for-what-was-undone` and
`repair-hears-only-of-settled`. `a_copy_that_lacks_the_base_succeeds_nobody` catches `undone-base-is-believed`.

**The cost.** One journal record at the start of a catch-up, and of a sync that takes writes back. Nobody waits for it. The copies' metadata and the wire protocol changed.
