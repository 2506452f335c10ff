# A survivor on full drives served without its delta, and took its group with it

**How it showed.** In seed 693540672051 of `full`, at release 1. A lone survivor's drive was wiped, and only `accept-loss` was left, although a running old copy had every saved write.

**The cause.** A member whose drive had used half of its reserve did without the delta, so that the group could serve trims. The next two epochs began that way, and each numbered its empty first operation.
That put the member's head beyond the epoch of its last delta, which is just what a drive looks like that has missed writes. So it could no longer show what the old copy lacked.
The delta that it had skipped would have taken no room at all.

**The fix** removes that state, and the two rules that left the epoch to enter and end it. No epoch serves without the delta. It may use the room that is kept for tails, and in the first epoch it is little more than the tail, which
[must fit anyway](group-goes-on-with-an-unread-tail.md#a-recruit-that-is-full). Later ones add only what was in flight.

| Option | Why not |
|---|---|
| Do without a delta only once a pull has found no room | It cures this seed. But trims are then saved that no successor can find, and the group is lost in the same way. |
| Record that no guest's write was saved in those epochs | Trims are the reason for serving. |
| Begin a new member's delta at the last settled write, and widen it in the background | The group would serve while one drive alone has some saved writes. |

**The cost.** A member that replaces another needs room for all that the survivor has written alone. Without it the group answers only reads, until an old copy returns or a volume is deleted.

**Tests.** Any change moves that seed, so `a_member_whose_drive_is_full_still_takes_a_survivors_delta` sets up the member and asks for a successor. It catches `full-witness-takes-no-delta`. It and
`a_member_owes_a_survivors_delta_until_it_has_room_for_it` replace three tests of the state that is gone.
