# A drive that hung while its group peered was waited for 450 ms

**How it showed.** In the simulator's `stall` and `untimely` profiles, a drive hung just as a group's record changed. Guests waited 450 ms for each such
group, where the budget is 150.

**The cause.** A primary could not tell a drive that had hung from one that had much to sync. Neither says that it is ready.

**The fix.** A copy that holds up a peering now says how long its drive has been at its oldest request, once that is over 50 ms. It uses a field that
every acknowledgement already has. The primary applies the measure that it uses while it serves: 75 ms, or eight times what the other copies took or
the longest recent delay. A drive with much to sync keeps finishing requests, and gets its 450 ms as before. A drive that was just found late also gets
only 100 ms to answer the next round's question.

**Tests.** `a_drive_that_hangs_while_its_group_peers_is_told_from_one_with_much_to_sync` catches the planted bug `hung-drive-passes-for-a-busy-one`.
`a_copy_that_holds_up_a_peering_says_how_long_its_drive_is_taking` covers the other end. The expected failure that they replace gave the primary no
acknowledgement from the hung copy at all. A reviewing model called the new test less strict for that. But a running server acknowledges at once, whatever its drive does. So that case is a silent server or
network, which is found by pings and a roll call, exactly as when the group serves.

**The cost.** One message every 10 ms from each copy on a drive that is that slow, while its group peers. A sound drive that stalls for 75 ms in a peering is
now dropped and counted again, as it would be a moment later.
