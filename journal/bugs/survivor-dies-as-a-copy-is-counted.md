# A survivor dies just as a second copy is counted

Promise L5. The outside check found it.

**How it showed.** In the outside check's story `draining-a-full-drive`, with seed 46001. A lone survivor's old copy had returned and caught up, and the survivor proposed to count it. The survivor lost power 0.44 s later. Two other groups, whose old
copies were still catching up, went on with a successor. This one stalled, and `status` asked for `trust-survivor`.

**The cause,** by reading. The new config counts two copies, so the witness's delta for its first epoch is no longer a survivor's (`is_of_survivor`). The witness can record that delta before the second copy has activated, and until then that copy has no vote.
So no voter answers, and `successor::proof` applies the rule for [two lost copies](../../docs/design/current-copies.md#can-partial-copies-make-a-whole): it is too soon until they are written off. By that rule the wait ends with the grace period, which we did not watch.
The window lasts for one round of peering, so it is long only on slow drives.

**The test** is the story `survivor-dies-as-a-copy-is-counted`. It slows the old copy, and cuts that copy's power too, so that it cannot finish activating. It failed in 3 runs of 3 on `20fa78c7`, and in 3 of 3 on `bee96b77`, so the
latest fixes did not cause it. In all six `trust-survivor` ended the wait, and no saved write was lost. Without that second cut, we could not hit the window again in about 30 tries.

**A wider fix that we left out.** A succession need not wait if only one of the counted copies has ever had a vote, since that is still a lone survivor's group. That is a few lines in `successor::proof`.
But this bug only stalls, so we wanted the model of witnesses to show that going on early loses no saved write. It could not.

- We asked it whether a successor has every saved block in just this window. It found a run of six steps in which one does not: the old copy holds a write that was cut off, and the block beneath is marked as lost.
  The model is harsher than the code, since it counts a copy that has not caught up. And the real store can usually [take such a write back](../../crates/core/replica/README.md#taking-a-write-back), although some of the README's known issues are cases in which it cannot.
  A survivor that returns has that block, so waiting loses nothing. A lone survivor's succession runs the same risk, but we would be extending it.
- The model's own property excuses such blocks. But its tests never combine a lone survivor, a second change of the record and a delta on every witness, which this window needs.
  With those bounds it stops after 7.8 million states at a run that has no such window: a standby erases itself beside a lone survivor. Real ones wait until three copies serve, so the model must first be taught that.

**The fix** adds the condition that the six steps break: the successor must have no write that was cut off. It then has no block to give up, which was the reason to wait. No write may have followed its being counted either,
so an image from before its activation does not pass for it. The model lets a succession happen at any time, so this only narrows a wait that the model does not have. We did not extend its bounds to this window.

The story now passes. `a_copy_that_has_just_been_counted_succeeds_the_survivor_unless_it_would_give_blocks_up` has both cases, and the planted bug is `new-copy-gives-blocks-up-early`.

**The cost.** None. A successor that does have such a write still waits until the survivor returns or is written off.
