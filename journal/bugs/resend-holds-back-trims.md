# A resend that had no room held back its volume's trims

Promise L8. It was left by [the fix for the reserve](small-trims-use-up-the-reserve.md).

**How it showed.** After a power cut, a gateway resent an acknowledged write to a full drive. Its volume had used up its share of the reserve, so the write
waited. The trims that would have made room waited behind it, for ever.

**The cause.** A stream's writes take effect in order, and an acknowledged one can never be refused.

**The fix.** The primary closes such a stream with `NoRoomToResend`, once all that it has taken from it is durable. The gateway opens another, and **postpones**
its acknowledged writes for a second, together with whatever overlaps them. Everything else goes ahead: trims and reads work, and new writes get `ENOSPC` at once.
Writes that do not overlap need no order, and an assertion checks that only those pass. A flush still waits for the resends, as it must.

**What we decided against.** The primary could carry out a queued trim ahead of its turn. But reports cover a prefix of the stream, so the trim could not be
answered, and a guest that trims one range at a time would stop after the first. Nor would the gateway have sent it, if the resends filled its window.

**Tests.** `failover::resends_that_find_no_room_hold_back_only_what_overlaps_them` for the gateway, and `a_resend_that_has_no_room_makes_way_for_its_volumes_trims`
for real servers' cores. The second was the known bug's test. It now sends its trim on a new stream, as a gateway does, and also demands that a resend then
finds room. The planted bugs are `resend-holds-back-trims` and `write-passes-a-postponed-resend`.

**The cost.** One more closure in wire protocol 14. While resends have no room, their stream is reopened and a window of them is sent again each second.
A request for the very blocks of such a resend still waits until there is room.
