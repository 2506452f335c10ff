# A read took a repair's "absent" for zeros

Reproduction: `late-survivor-reads-zeros`. The same fix ends the wrong answer of seed 30051017057.

**How it showed.** A guest read zeros from eight saved blocks, and the right data when it read them again. In the seed, a backup read
zeros from a snapshot whose volume was being deleted.

**The cause.** A read that meets a damaged block waits for its repair, and was given whatever the repair fetched. But a repair is about
one layer as it is now, and a read is about several layers as they were. Where the truth was "absent from this layer", the read never
looked beneath. In the seed, the other copy had already dropped the volume, and so called the block absent. [We had blamed that seed](../long-runs.md)
on a slow index node, and the check that we added only hid its trigger.

**The fix.** A waiting read takes a fetched block only if that is the very write that it met. Otherwise it is made again. And a copy that
has deleted a volume answers no pull of its blocks, since it may have heard of the delete before the primary, which would store the answer.

**What was not enough.** Comparing versions alone. A marker of loss can have version zero, and so has an absent block.

**Tests.** `a_block_that_a_repair_finds_absent_is_sought_in_the_layers_beneath` catches the planted bug `read-takes-any-repaired-block`, and
`a_copy_that_has_deleted_a_volume_does_not_call_its_blocks_absent` catches `deleted-blocks-called-absent`.
`a_read_that_a_delete_overtakes_returns_no_zeros` was that one seed, which any change reshuffles. It now scripts the seed's story.

**The cost.** One more read of the store, where a damaged block's version was only a bound.

**The original script** said kept in 1 run of 1, of three tries.
