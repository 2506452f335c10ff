# A full drive kept nothing beneath its unsaved writes

The remainder of [the block beneath a cut-off write](block-beneath-a-cut-off-write.md).

**How it showed.** A drive within its last 3% went dark with an unsaved write, the hypervisor died, and the other two copies were destroyed. The block beneath that write read as an error.

**The cause.** A store that was short of room settled every tail unasked, so that a stalled group could not hold room that others were waiting for.

**The fix.** It no longer does. Until it is settled, an overwrite holds room just as a write to a new block does, and those were always allowed for: guests' writes never get the last of the reserve.
Four things had relied on the room coming back at once.

| What waited for that room | Now | Its planted bug |
|---|---|---|
| Writers, who are refused only when no room is on its way | A tail's room is expected for 2 to 4 s after it last grew | `stalled-tail-is-waited-for` |
| Trims and deletes, which live on the reserve's last four blocks | A group that has a tail is granted none of those, so one that stalls holds only one operation's worth | `tail-keeps-the-last-room` |
| A returning copy's catch-up, since no operation settles its old tail | A sync begins by settling those writes that are in the new history and saved | `returning-copy-keeps-its-tail`, `sync-settles-a-cut-off-write` |
| Undoing a cut-off write, which copied the older block from the source | A drive that lacks headroom takes the write back instead, which needs no room | `undoing-needs-room` |

| Option | Why not |
|---|---|
| Settle only as a last resort, once a tail is old | A copy that has gone dark always has an old tail. |
| Lend the room from compaction's reserve | Only the index knows whether a write covers anything, and a loan for one that does not is never repaid. |

**Tests.** `a_full_drive_keeps_what_lies_beneath_an_unsettled_write` is the known bug's test as it was, and catches `full-drive-keeps-nothing`. `a_store_that_is_short_of_room_settles_by_itself` demanded
the bug, and has given way to the test of the first row above. The other rows' tests are in `sync/room_tests.rs`. `undo::` in the store's torture now has an exact model of tails, on drives that fill up.

**Rerun.** None of 900 seeds of the simulator's profile `full` failed, and none of 60 in `tails`. The outside check's story `cut-merges` passed in 1 run of 1.

**The review** found that a copy which returned after four or more epochs settled its cut-off writes too, since a history gives such old versions the benefit of the doubt. It now settles nothing then
(`doubtful-write-is-settled`), and so keeps the room beneath its last writes until it is whole. The reviewing model read the rest, and found nothing.

**The cost.** On a drive that is all but full, the room of a group's last overwrites comes back up to a heartbeat later. A stalled group keeps that room until it serves again, and can delay another's `ENOSPC` by 4 s.

**A bug that this fix caused.** A successor took the whole of a delta for unsettled, because a standby's `settled` does not rise. On a drive without room for all those blocks twice it then waited for ever.
A review found that. It is now told how much of the delta is saved (`successor-holds-the-delta-twice`).

A drive [without free rows](drive-without-free-rows.md) kept nothing either.

## The last writes are held twice

**Narrowed, and still open.** After a restart, a successor or a recruit takes the group's last saved writes for unsettled, and keeps the blocks beneath them until its group serves.
If those exceed the room that it has, reserve included, the group waits until a volume is deleted. Nothing is lost. Before the fix above, such a drive gave the older blocks up instead.

**The cause.** A drive saved what is settled only once a second, so that could be hundreds of mebibytes.

**The fix.** It now also saves it after every 1,024 blocks. `what_is_settled_is_saved_every_thousand_blocks…` catches `settled-is-saved-only-by-the-clock`.
That also keeps a sync's tail below the 4,096 changes at which a store settles unasked.

**The cost.** One or two more records of metadata for every 4 MiB, which ride with a write and need no barrier. It was not timed. A review by reading found no fault.

**What is left.** Those 4 MiB, and the 5 MiB that credits allow a group to have in flight. The latter may really be unsaved, so making them final when room runs out would bring back the lost block.
Syncs may use about three quarters of a drive's reserve, which is enough for one such group in each 2 GiB of the drive, and for about twenty at most. So it takes a tiny drive, a reserve that is already used up,
or more groups than that at their worst at once. The test is `known_bug_a_full_successor_or_recruit…`, in `sync/room_tests.rs`, on a tiny drive.
