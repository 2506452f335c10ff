# Deleting snapshots made no room for a rebuild

It came with [the witness's delta](staggered-cut-two-dead-drives-lose-group.md), and lost no data.

**How it shows.** A drive dies, and its rack has no room for its copies. The operator deletes snapshots that hold two thirds of the data.
No space comes back, and the groups stay on two copies and a witness until a drive is added. Status does not say why. On real processes,
the program from before that change freed the space and became healthy within the minute that the present one spent waiting.

**The cause.** A group merges no layers while it has a witness. The witness stays until the copy is rebuilt, and the rebuild waits for the
room that the merges would make. The other groups do not help, because a volume begins its next merge only when *all* its groups have
finished the last. So one group with a witness holds up the volume's later merges everywhere.

**The fix.** The wait protects an old copy, and here that copy is destroyed. When a merge is owed and every old copy is gone for good, a manager says so in the
record, and the group merges beside its witness. Gone means replaced, unable to open, removed, or drained and away for the grace period. Dropping another copy clears
the mark. A delta's base is never reported as older than its drive's last prune, so a copy that returns after all cannot be joined to it.

**What would not do.** Silence alone, however long, is not enough: the merge makes that copy useless for restoring the group. Having the witness keep what is
pruned would fill it, and a later witness could not fetch those objects.

**Tests.** `deleting_snapshots_makes_room_for_a_rebuild` catches the planted bug `merges-wait-for-a-destroyed-copy`. `merges_wait_for_an_old_copy_until_it_is_given_up`,
`merges_wait_again_once_another_copy_is_dropped` and `a_delta_reaches_no_further_back_than_the_last_prune` catch `silent-copy-is-merged-away`,
`merges-go-on-past-a-second-drop` and `delta-reaches-across-a-prune`. The model has no layers, so these rules are not in it.

**The cost.** One field in the record, and at most one more change of config in each outage.

**What is left.** An old copy that is back, and has paused its catch-up for want of room, still holds up merges. It may yet be needed, so that is a
[limit](../../docs/limits.md#deleted-snapshots-keep-their-space-while-a-copy-is-out) which an added drive or a deleted volume ends.
