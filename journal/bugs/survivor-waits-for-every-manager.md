# A survivor waited for every manager

**How it showed.** Two of a group's copies fell silent together with a manager, as when two racks lose power. The third copy took no writes until one of them returned or an operator ran
`map confirm`. That broke promises L4 and L6, and two racks of fifteen include a manager's 37% of the time.

**The cause** was [the fix for a fork in a split network](a-group-goes-on-in-both-parts-of-a-split.md). One manager could make a failover, so a survivor had to hear from all of them that none had.
The survivor's side cannot tell a dark rack from a split, so the cure had to be on the other side.

**The fix.** A failover must be [endorsed](../../docs/design/old-maps.md#a-fork-in-a-split-network) by most managers, or else by a read quorum of drives. A survivor then needs only the rest of the managers.

We had rejected this as a consensus of our own on the path of every stall. But it needs no new round. Every manager already sends each changed route to its drives, and a manager that has sent
one accepts no map without it. So the primary only counts who has sent it, while it collects its promises. Nothing is stored: a copy that has been activated since the drop shows that it was endorsed.
The wait comes before activation, so that a rebuild of the map does not take a failover that was held back for one that served.

**What was rejected,** on paper.
- A second manager's word by way of etcd, or between the managers. That is one more transaction or round trip in every failover.
- Falling back on the record's mark `unannounced` when only one manager answers. The mark could land after the group had served, and a rebuild takes a marked record for one that has not.
- Telling a fork by etcd's cluster id and term. A rack that takes etcd's leader with it looks the same.

**The cost.**
- A failover waits for the second quickest manager, and no longer only for the one that made it.
- With one manager left it takes about 60 ms more, and a barrier on most drives.
- With one manager left and no more than half of the servers, there are no failovers until an operator runs `map confirm`. Only a manager that had been running all along could make them before.
- The wire has one more request and one more order.

**Tests.** `two_copies_that_fall_silent_with_a_manager_need_no_operator` was the known bug's, and the independent check's `two-racks-with-a-manager` shows it on real processes. The tests in `splits.rs` now count a record as held back while it is not endorsed, and their servers
endorse as real ones do. `a_manager_that_has_restarted_on_this_side…` has a second manager in the other part, since one alone is now harmless.
Three older planted bugs were hidden for the same reason, so their tests are now played with two managers there as well. `peering/tests.rs` has the primary's side, and
`testing/model/tests/splits.rs` fails without any one rule. The planted bugs are `survivor-needs-every-manager`, `one-manager-endorses-a-drop`, `half-of-the-drives-endorse-a-drop` and `served-drop-is-endorsed-again`.

**The review** tried, by reading, to have an activated copy vouch for a drop that was never endorsed, and to stall a group. Both held, and the changed tests were as strict as before. It found that a
rebuild of the map trusted a record which had never served, as it also did a held survivor's.

**The fix caused a way to two histories,** which a second review found by reading. A survivor of two silent copies had needed every manager, and so could not tie with another. It now needed only half of them.
A group counts four copies in the middle of a move. If the servers and an even number of managers were then split in halves, each pair of copies left the other behind, and both went on.
So every announced change that has rivals now needs a read quorum or most managers as well. With an odd number of managers that changes nothing. With an even number, a survivor waits if exactly half of them
and exactly half of the servers run, as it did before. The test is `two_pairs_of_copies_do_not_each_go_on_with_half_of_the_managers`, with the planted bug `half-of-the-managers-release-a-pair`.
The model has three drives and three managers, so it could not show this.

## What is left

This has since become a stated limit, and drives no longer endorse: see [most managers or nothing](../most-managers-or-nothing.md).

The same stall comes if two of three managers are silent, or restart, together with the two copies. L6 allows for only one, but L4 has no such limit, so it is a known issue
(`known_bug_two_copies_that_fall_silent_with_two_managers_need_an_operator`). Where each manager shares a machine with a member of etcd, two silent ones stop etcd as well.

The survivor's side looks the same as if the two copies had made a failover with those managers. So it can go on only if no failover can be made without one of the drives that it hears. Every
failover would have to wait for a barrier on more than half of the cluster's servers, and none could be made while fewer run. We have not tried that: it puts the whole cluster into each failover's 30 ms.
