# Merges on a full drive stopped half way

**How it showed.** On full drives of 64 MiB, a snapshot was deleted, and its merge never ended. The room that it would have freed never came back.

**The cause.** A merge moves a whole object down before it frees any of it. It took room a few blocks at a time, and the reserve could be smaller than an object. On a larger drive, each of its
groups could take a part, and none get enough.

**The fix.** The reserve has one more object's worth, which trims and resends must leave. While room is short, a merge asks for credits for all the rest of its object at once, and takes nothing until it
has them. So some group can always finish an object, and that frees at least what it took.

**What was not enough.** At first, a merge that had waited two seconds for a whole object's room went back to small steps. We then killed a server in the middle of 24 merges on full drives
in four racks, and 3 runs of 5 stayed stuck. One group had moved an object and not pruned it when its epoch ended. It held the room, and needed as much again to repeat the move. The other groups' small steps took what was left. So now:

- While room is short, a merge looks at the layer beneath. Blocks that replace others there may always go, a few at a time, since their room comes back. A repeated move has only such blocks. No others ever go in small steps.
- A copy that is catching up leaves the merges' room alone, except for a volume that is itself being merged.

After that, none of 36 runs stayed stuck.

**What was weighed.** Removing the upper blocks a few at a time would need no room. But a returning copy learns of a removal only by comparing which objects exist.

**Tests.** `a_merge_on_a_small_full_drive_ends` uses real processes. `each_tier_leaves_some_of_the_reserve…` catches the planted bugs `no-room-for-a-merge` and `sync-takes-the-merges-room`,
`a_merge_takes_room_for_a_whole_object_or_for_none_of_it` catches `merge-takes-room-by-halves`, and `an_object_that_was_moved_and_not_pruned…` catches `repeated-move-needs-new-room`.
`a_delta_may_use_half_of_the_reserve` now counts the half from above the merges' part.

**The review** was by reading only, and found no fault. It judged the two changed tests as strict as before.

**The cost.** One mebibyte of each drive, and one more field in an ack that is sent only while room is short (the wire format). A drive of under 32 MiB, as the simulator has, keeps no such room.

## A merge that is suspended

A group that is interrupted with an object moved, and then has a witness, keeps that room until its merges go on. The object cannot be removed beside a witness. One such group stopped the merges of any drive
whose reserve a catch-up had used. A catch-up now leaves a mebibyte for each of the drive's groups, as far as that fits into the quarter that resends leave anyway. So it costs guests nothing, and a catch-up at most 64 MiB.
`a_large_drive_can_merge_while…` catches `one-merge-holds-all-the-room`. A review by reading found nothing.

**What is left.** That is room for one suspended group in each 600 MiB of the drive, and for 63 at most. Beyond that the other merges wait, and `status` names them. `known_bug_a_merge_that_is_suspended…` shows it on a drive of 64 MiB.
