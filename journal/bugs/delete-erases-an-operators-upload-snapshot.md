# Cinder's delete erased an operator's snapshot whose name began `upload-`

Promise S12. Found by a separate model run that tested [the fix for failed adoptions](failed-manage-purges-the-volume.md), which had caused it. No release has it.

**How it showed.** With `holdfast_purge=false`, a volume came back from the trash without its exported snapshot `upload-to-dr`.

**The cause.** That fix supposed that the export of an upload which was cut off would keep its volume from being deleted, and so erased such snapshots first, by their prefix. It made the very mistake that it was mending: a name was taken for proof.
The supposition was wrong too, since a delete takes exports with it.

**The fix.** The step is gone, at no cost.

**Test.** `test_the_trash_gets_every_snapshot_whatever_its_name`.
