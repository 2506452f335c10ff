# A scrub passed copies that held different writes

This is what kept `catch-up-skips-a-saved-block` hidden. [That bug](catch-up-skips-a-saved-block.md) has its own fix.

**How it showed.** One copy held data from before a flushed write, and `scrub --wait` succeeded.

**The cause.** Each drive checked only its own checksums, and an older write's are as good as any.

**The fix.** As it scrubs an object, each counted copy asks the next for its blocks' versions. Blocks that are damaged, or that an operation under
way touches, are left out. Any other difference is logged, status names the block, and `scrub --wait` fails. The simulator fails if any scrub ever reports one.

**Why nothing is mended.** The newer version is right if a copy missed a write, and wrong if it kept one that was cut off. A difference means that some
rule has failed, so a guess could destroy the one good copy.

**What the review found.** While a group has stalled, or a copy is not counted, the scrub passes over its objects without comparing them. It said nothing of
that, and a restart forgot any difference. Both have [their own fix](scrub-is-silent-about-what-it-skipped.md).

**Tests.** `a_scrub_finds_copies_that_hold_different_writes` forges a write on one real drive, and catches the planted bug `scrub-compares-nothing`.
`neither_damage_nor_an_operation_on_its_way_is_a_disagreement` catches `scrub-blames-a-write-on-its-way`.

**The cost.** One question and one answer of a few kilobytes for each mebibyte that is scrubbed, and a lookup in the other copy's index. Status has a new
field, `disputed_blocks`.
