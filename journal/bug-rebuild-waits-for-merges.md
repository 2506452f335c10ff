# Deleting snapshots makes no room for a rebuild

**This is open.** It came with [the witness's delta](bug-staggered-cut-two-dead-drives-lose-group.md), and loses no data.

**How it shows.** A drive dies, and its rack has no room for its copies. The operator deletes snapshots that hold two thirds of the data.
No space comes back, and the groups stay on two copies and a witness until a drive is added. Status does not say why. On real processes,
the program from before that change freed the space and became healthy within the minute that the present one spent waiting.

**The cause.** A group merges no layers while it has a witness. The witness stays until the copy is rebuilt, and the rebuild waits for the
room that the merges would make. The other groups do not help, because a volume begins its next merge only when *all* its groups have
finished the last. So one group with a witness holds up the volume's later merges everywhere.

**A way to fix it,** which has not been tried. The wait protects an old copy, and here that copy is destroyed. Managers know that, and could
let the group merge. A delta would then have to be void once its witness has seen a prune, and that rule belongs in the model first.

**Test.** `known_bug_deleting_snapshots_makes_no_room_for_a_rebuild`.
