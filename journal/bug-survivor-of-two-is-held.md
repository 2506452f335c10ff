# The survivor of two drives waited for an operator

**How it showed.** Seeds 9100875 and 9101185 of the simulator's `mixed` profile, on three drives. A group was serving from two, one of those was destroyed, and the managers restarted. The other copy had never stopped,
and the third drive was back, but the group waited for `map confirm`.

**The cause.** Managers help no survivor whose silent partners [could have dropped it unannounced](../docs/design/old-maps.md#a-survivor-that-was-only-cut-off), under a map that etcd has lost. One silent partner was enough for that.
But one drive that goes on without the other [is now announced](bug-a-group-goes-on-in-both-parts-of-a-split.md), so the drives would not have confirmed an older map.

**The fix.** It takes two silent drives to hold a survivor back. A witness counts as one, even if it is no member, since it may have become one under the lost map.

**The test** is `the_survivor_of_two_drives_goes_on_although_the_managers_have_restarted`, with the planted bug `survivor-of-two-is-held`. Seed 9101185 passed with this fix alone.

**The cost.** `accept-loss` drops drives without an announcement. If it has dropped one of two that was only cut off, and etcd is restored from before that while all who heard of it are dark, that drive now goes on with
a second history. It used to be held. The promises allow this of `accept-loss`, and it is a known issue (`known_bug_a_survivor_of_two_goes_on_beside_an_accepted_loss`). Announcing the loss would make it wait for
half of the servers, and we have not tried that. One reviewer has checked the argument. It is in no model.

**A second review** found the accepted loss above, and no other way to old data through recruits, witnesses, open votes or a survivor's reads, by reading and by trying every series of four proposals (`no_series_of_proposals_leaves_one_of_two_drives_behind_unannounced`).
