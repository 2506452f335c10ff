# Space that was added after an accepted loss read as errors

Found by reading. Reproduction: `known_bug_a_volume_that_grows_after_an_accepted_loss_reads_errors_in_its_new_space`.

**How it showed.** After `accept-loss`, a volume was grown. Its new space gave `EIO` until it was written, where it should read as zeros.

**The cause.** Nobody knows which blocks a lost write touched, so every absent block of an older volume counts as lost. The record of
the loss did not say where the volumes had ended.

**The fix.** Before such a volume grows, each of its groups that has lost data notes its size (`AcceptedLoss::grown`), and serves with that
note. Blocks beyond it are not lost. A further loss clears the notes, and an assertion on every edit says so.

**What was weighed.** Noting every volume's size at the loss would put all of a group's volumes into its route. Trimming the new space needs a
gateway, and a marker in each object.

**What a reviewing model found.** A clone that has grown asked its parent for blocks beyond the parent's end, and so got errors by a second path.

**Test.** `space_that_is_added_after_an_accepted_loss_reads_zeros_until_the_next_loss` catches the planted bugs `new-space-is-lost` and
`last-old-block-is-spared`.

**The cost.** New wire, map and metadata formats. Such a volume grows only while those groups serve, and its first growth pauses them for one
change of config. A group keeps track of 1,000 volumes that have grown and still exist, and refuses to let more grow.
