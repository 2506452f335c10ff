# A first `remove` gave up the last copy of a block, unasked

A testing model of the operator's tools found it by reading, and it was then reproduced on real processes.

**How it showed.** A server died with the only good copy of a block, and was drained without `--wait`. Once the drain had finished, the first `holdfast remove` gave the block up and succeeded.
The guide said that it would fail first. A `remove` that followed an interrupted one did the same.

**The cause.** [An earlier fix](drain-gives-up-a-drive-that-goes-dark.md) took it for consent if `status` already warned of such blocks when the command began. That does not show that anybody has read the warning.

**The fix.** `remove` never gives blocks up without `--give-up-blocks`, however often it is run. So a script that retries is safe too.

**The test** is `corruption::a_removal_gives_up_a_block_only_when_it_is_told_to`. It replaces one that expected a second plain `remove` to give the block up. It now expects that to fail, and then checks the same outcome with the switch.
The planted bug is `removal-gives-blocks-up-unasked`.

**The cost.** One more switch. The API's `remove` is as it was: its caller must look at `may_have_lost_blocks` first.

**A testing model of the fix** lost a block with a plain `remove` all the same, in 7 runs of 7 (`remove-gives-up-unasked`). It was retried while the group's three servers restarted, so nobody reported the damage.
A drive that a group has let go now also counts as needed while none of that group's copies is up. The test is `erasure::a_drive_that_was_let_go_is_not_called_spare…`, and the planted bug is `silence-counts-as-no-damage`.
`status` now names the switch too. That testing model found the changed test stricter than before.

**A second testing model** lost the block once more, in 3 runs of 3, with one of the three servers back (`remove-while-one-copy-is-back`). After a restart a copy knows that it is damaged, but lists nothing as lost until its group serves.
Any damage in a counted copy now keeps such a drive needed. So a removal of a dark drive can be refused while a block is merely being repaired. The same test catches the planted bug `unlisted-damage-is-overlooked`.
A third testing model ran that script again, read the fix, and found no hole.
