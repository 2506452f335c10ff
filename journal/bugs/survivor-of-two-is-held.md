# The survivor of two drives waited for an operator

**How it showed.** Seeds 9100875 and 9101185 of the simulator's `mixed` profile, on three drives. A group was serving from two, one of those was destroyed, and the managers restarted. The other copy had never stopped,
and the third drive was back, but the group waited for `map confirm`.

**The cause.** Managers help no survivor whose silent partners [could have dropped it unannounced](../../crates/core/manager/README.md#a-survivor-that-was-only-cut-off), under a map that etcd has lost. One silent partner was enough for that.
But one drive that goes on without the other [is now announced](a-group-goes-on-in-both-parts-of-a-split.md), so the drives would not have confirmed an older map.

**The fix.** It takes two silent drives to hold a survivor back. A witness counts as one, even if it is no member, since it may have become one under the lost map.

**The test** is `the_survivor_of_two_drives_goes_on_although_the_managers_have_restarted`, with the planted bug `survivor-of-two-is-held`. Seed 9101185 passed with this fix alone.

**The fix caused a wrong answer.** `accept-loss` dropped drives without an announcement. Suppose that it dropped one of two that was only cut off, and that etcd was then restored from before that while all who had heard
of it were dark. That drive used to be held, and now went on with a second history. So an accepted loss is announced too, like any other change that leaves a drive behind which could go on
(`after_accepting_loss`). That also makes true what a rebuild of the map had assumed: no voter is left behind unannounced. The test is `a_survivor_of_two_does_not_go_on_beside_an_accepted_loss`,
with the planted bug `accepted-loss-is-unannounced`. `trust-survivor` needed no change, since its group goes on by an ordinary proposal.

**The cost.** An accepted loss takes one more transaction and a barrier. If less than half of the servers are running, and the others are silent and not known to have failed, the group waits for them or for
`map confirm`, and `status` says so. The argument is in no model. One reviewing model has read the change, and found no fault.

**A second review** found the accepted loss above, and no other way to old data through recruits, witnesses, open votes or a survivor's reads, by reading and by trying every series of four proposals (`no_series_of_proposals_leaves_one_of_two_drives_behind_unannounced`).
