# One server had to supply too much of another's rebuild

**How it showed.** After [three eventful months](../copysets.md#a-year) at Harrowgate's size, one server would have had to supply 23 copies of another's rebuild. Its link allows 21 in 15 minutes.

**The cause.** Rebuilds, and the dissolving of copysets, may leave two servers with more groups in common than the balancer would. A new copy is pulled from the primary. So when a server is lost, the other
supplies the common groups that it leads, and those in which it is next to lead. Nothing looked at the second kind.

**The fix.** When nothing else is to be done, the balancer counts what each server would supply for each other. Where that is three quarters or more of the groups that two servers may usually share (16 at
Harrowgate), it has the third member of some groups become the next to lead (`spread_supplies`). No data moves, and no primary changes, so it cannot undo anything else that the balancer does.

**Tests.** `no_server_supplies_too_much_of_the_rebuild_of_one_that_it_has_many_groups_in_common_with` builds the state in a second, and catches the planted bug `supplies-stay-uneven`.
`harrowgates_last_three_eventful_months` passed its one run, which took 50 minutes, so it stays out of the suite. The busiest server supplied 15 copies until the rack was lost, and 17 after it. That run was made before the
[last change to how rebuilds share a swap](rebuilds-are-given-the-same-room.md). A later run [failed in another way](new-servers-stay-empty.md).

**The review**, by reading, found no way for it to go in circles with the other changes of order.

**The cost.** One more pass over the groups in a survey of a large cluster that is at rest.

**What is left.** The groups that the supplier leads stay with it. Those are about a third of the common ones, so they would pass the limit only if two servers had some 60 in common.
