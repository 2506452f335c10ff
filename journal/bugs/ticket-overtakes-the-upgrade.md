# A ticket overtook the end of an upgrade

The simulator found it, in seed 10064 of `mixed`.

**How it showed.** Just after `upgrade finish`, a manager refused its own change of the map, and called that a bug.

**The cause.** A gateway had heard of the finish, and asked for a ticket. A manager whose mirror was still behind planned a record that release 2 cannot hold.

**The fix.** Such a manager passes over the request, which the next report repeats. It costs nothing. **The test** is `a_ticket_waits_at_a_manager_that_has_yet_to_see_the_upgrade_finish`.
