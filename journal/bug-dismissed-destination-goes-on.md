# A destination that had been dismissed went on with a changed disk

Promises O2 and O7. A reviewer found it by reading, and reproduced it with real QEMUs.

**How it showed.** A guest migrated, and only read its disk. An operator ran `holdfast volume dismiss`, which gave it errors, and booted another guest on the first host. That one wrote and stopped.
The volume was then attached to the second host, whose gateway restarted. The old guest reconnected, and its write succeeded.

**The cause.** A destination is [overtaken](bug-stale-source-takes-the-volume-back.md) when the record names a later writer. But the owner records its writers only while a visitor has a guest, and
an attach forgets what the owner knew. The same went for a destination that the owner had turned down: the next invitation erased the refusal.

**The fix.** A dismissal now overtakes every destination that has opened the volume so far. A destination that is turned down is given the oldest date in its note, so every writer overtakes it.

**What we decided against.** To record every writer would cost a change in etcd for each boot, and most of all after a power cut. To have the visitor's gateway bar its guests fails if that gateway is down, which is
a good reason to dismiss it.

**What is left.** When an invitation runs out after a day while a second host has a destination too, nobody is overtaken, since that one's guest may be on its way. Only writers that come while the second is there are then recorded.
`known_bug_an_invitation_that_runs_out_beside_another_overtakes_no_destination` shows it. No fix has been tried. One would put off the overtaking until the last destination has gone.

**Tests.** `visits::a_destination_that_has_been_dismissed…` catches `dismissed-destination-goes-on`, and `identity::a_destination_that_has_been_turned_down_stays_so` catches `refusal-is-forgotten`.
`news_of_a_writer_voids_a_request…` now expects the later date after its dismissal.

**Review.** A reviewer played the story with a forced detach and a forced attach, and the guest was refused. The first version missed a second destination on the same host, because the end of an invitation did not move the date on.

**The cost.** A destination that was dismissed in the middle of its migration must be started again.
