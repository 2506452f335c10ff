# A destination that had been dismissed went on with a changed disk

Promises O2 and O7. A reviewing model found it by reading, and reproduced it with real QEMUs.

**How it showed.** A guest migrated, and only read its disk. An operator ran `holdfast volume dismiss`, which gave it errors, and booted another guest on the first host. That one wrote and stopped.
The volume was then attached to the second host, whose gateway restarted. The old guest reconnected, and its write succeeded.

**The cause.** A destination is [overtaken](stale-source-takes-the-volume-back.md) when the record names a later writer. But the owner records its writers only while a visitor has a guest, and
an attach forgets what the owner knew. The same went for a destination that the owner had turned down: the next invitation erased the refusal.

**The fix.** The record has the date from which each gateway has offered the volume without a break. A destination that opened it earlier is out of date.
That is decided when a host comes back, by an invitation or an attach, so it does not matter how its last visit ended. A destination that is turned down is given the oldest date in its note, so every writer overtakes it.

**What we decided against.** To record every writer would cost a change in etcd for each boot, and most of all after a power cut. To have the visitor's gateway bar its guests fails if that gateway is down, which is
a good reason to dismiss it.

**The first fix** raised the date of the newest writer at each dismissal. That overtook every host's destinations, so it could not be done when an invitation ran out beside another host's migration.
Nor was it done for a visitor that had never reported its guest, or that made way for a fifth. We thought of putting the overtaking off until the last destination had gone. But a destination also goes by
taking the volume, and would then have overtaken itself.

**Tests.** `visits::a_destination_that_has_been_dismissed…` catches `dismissed-destination-goes-on`, and `identity::a_destination_that_has_been_turned_down_stays_so` catches `refusal-is-forgotten`.
`visits::however_a_visit_ends…` catches `invitation-revives-a-destination`. `an_invitation_that_runs_out_beside_another…` was the known bug's test. It and the first one now ask for
`Visits::least_date`, as the gateway does. `news_of_a_writer_voids_a_request…` again expects a dismissal to leave the newest writer as it is.

**Review.** A reviewing model played the story against the first fix with a forced detach and a forced attach, and the guest was refused. The first version missed a second destination on the same host, because the end of an invitation did not move the date on.

A reviewing model read the second fix against handovers, forced attaches and a rebuilt map. That led to [one more bug](destination-is-not-announced.md).

**The cost.** A destination that was dismissed in the middle of its migration must be started again, and so must one whose volume was detached by force before it was attached to its host.
One more number in a volume's record for each gateway that offers it: wire protocol 16, and map format 11.
