# A removed server was switched off with its vote

**How it showed.** In seed 4 of the simulator's `reshape` profile, a server was removed and switched off just after its last copy had gone. Another drive then died. The drives that were left had half of the votes, so
the managers changed nothing more, and every group waited for an operator's `map confirm`.

**The cause.** A drained drive loses its vote in the first election after its last copy has gone. `remove` did not wait for that, and said that the server could be switched off.

**The fix.** A removal is put off while a running drive that has been emptied still has a vote. The command tries again by itself.

**The test** is `a_server_is_not_removed_until_it_has_lost_its_vote`, with the planted bug `voter-is-removed`. The simulator's test is unchanged.

**The cost.** A removal can take one election longer, and waits for as long as too few drives run to hold one.

**What is left.** The API can remove an empty drive that is not being drained, and that does not wait. `holdfast remove` always drains first.
In `known_bug_an_empty_drive_that_is_not_draining_is_removed_with_its_vote`, two such racks of five are switched off and a third fails, all before the next election, and no volume can be created.
No data is harmed. Such a drive keeps its vote until it is removed, so waiting cannot help. The API would have to refuse it until it has been drained, and
`an_empty_server_that_its_rack_needs_is_not_removed` expects it to succeed. We have not changed that.

**Later.** The API [now refuses that](../guards-in-the-managers.md).
