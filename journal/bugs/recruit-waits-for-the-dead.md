# A survivor's recruit was never counted

**How it showed.** Seed 9100031 of the simulator's `attrition` profile. A group's survivor had filled a recruit, and the group then peered for ever. Nothing was lost, but its guests got no answers, and `status` only said that its copies were agreeing on an epoch.

**The cause.** The survivor proposes to count the recruit, and drops nobody, so the dead copy is in that list too. The recruit was that copy's replacement, in the same rack, so a witness was wanted, and the standby was dead as well.
Before it goes on without a witness, a primary asks every copy in its list once more, in case one went dark with the standby. It waited for the dead one.

**The fix.** Second answers from two copies in different racks are enough. They can second each other, which is all that the question was for.

**The test** is `a_recruit_is_counted_without_waiting_for_the_dead_copy_in_its_rack`, with the planted bug `recruit-waits-for-the-dead`. The seed passed with this fix alone.

**The cost.** None.

**The review**, by reading, found no flaw.
