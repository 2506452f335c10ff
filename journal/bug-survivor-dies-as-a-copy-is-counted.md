# A survivor dies just as a second copy is counted

Promise L5. **This bug is open.** It was found after the last fix, and no fix has been tried.

**How it showed.** In the outside check's story `draining-a-full-drive`, with seed 46001. A lone survivor's old copy had returned and caught up, and the survivor proposed to count it. The survivor lost power 0.44 s later. Two other groups, whose old
copies were still catching up, went on with a successor. This one stalled, and `status` asked for `trust-survivor`.

**The cause,** by reading. The new config counts two copies, so the witness's delta for its first epoch is no longer a survivor's (`is_of_survivor`). The witness can record that delta before the second copy has activated, and until then that copy has no vote.
So no voter answers, and `successor::proof` applies the rule for [two lost copies](../docs/design/protocol.md#when-both-counted-copies-are-lost): it is too soon until they are written off. By that rule the wait ends with the grace period, which we did not watch.
The window lasts for one round of peering, so it is long only on slow drives.

**The test** is the story `survivor-dies-as-a-copy-is-counted`, which `open_bugs.py` lists. It slows the old copy, and cuts that copy's power too, so that it cannot finish activating. It failed in 3 runs of 3 on `20fa78c7`, and in 3 of 3 on `bee96b77`, so the
latest fixes did not cause it. In all six `trust-survivor` ended the wait, and no saved write was lost. Without that second cut, we could not hit the window again in about 30 tries.

**What could be tried.** A succession need not wait if only one of the counted copies has ever had a vote, since that is still a lone survivor's group.
