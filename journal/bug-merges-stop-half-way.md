# Merges on a full drive stopped half way

**How it showed.** On full drives of 64 MiB, a snapshot was deleted, and its merge never ended. The room that it would have freed never came back.

**The cause.** A merge moves a whole object down before it frees any of it. It took room a few blocks at a time, and the reserve could be smaller than an object. On a larger drive, each of its
groups could take a part, and none get enough.

**The fix.** The reserve has one more object's worth, which trims and resends must leave. While room is short, a merge asks for credits for all the rest of its object at once, and takes nothing until it
has them. So some group can always finish an object, and that frees at least what it took.

A copy that is catching up may use that room too. If a drive has stayed full for two seconds without room for a whole object, a merge goes back to small steps, which still free what they overwrite.

**What was weighed.** Removing the upper blocks a few at a time would need no room. But a returning copy learns of a removal only by comparing which objects exist.

**Tests.** `a_merge_on_a_small_full_drive_ends`, with real processes, catches the planted bug `no-room-for-a-merge`. `a_merge_takes_room_for_a_whole_object_or_for_none_of_it` catches `merge-takes-room-by-halves`.
`a_delta_may_use_half_of_the_reserve` now counts the half from above the merges' part.

**The cost.** One mebibyte of each drive, and one more field in an ack that is sent only while room is short (the wire format). A drive of under 32 MiB, as the simulator has, keeps no such room.
