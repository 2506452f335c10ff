# A group went on in both parts of a split cluster

**How it showed.** Two etcds ran at once, and the network was split with one in each part. Groups served in both, and got two histories. The independent check's story is `split-fork-with-survivors`.

**The cause.** We had blamed ties, since either half is a write quorum. That was wrong, and the parts need not be halves. The part with two of a group's copies makes an ordinary
failover, which needs one manager and no quorum. The third copy goes on alone in the other part. The model's `breaking_ties_is_not_enough` shows it.

**The fix.** Either every failover must ask somebody whom the survivor also asks, or the survivor must ask everybody who could have made one. It now does the second:
[every manager testifies](../docs/design/old-maps.md#a-fork-in-a-split-network), and none may have restarted since the silent copies were heard. A group that waits for only two drives could
go on from each of them, so keeping only one is now announced too, and needs a read quorum or most managers.

The story still failed after that, because the rebuild took a survivor that had been activated for one that had served. It now knows that an unannounced record has not.

**What was rejected,** on paper.
- Announcing every failover. It would take three transactions and a barrier on most drives of the cluster, and has 30 ms.
- Having most managers agree to every failover, so that most would do for a survivor. That is a consensus of our own, on the path of every stall.
- A lease, so that managers stop when they hear no quorum. The failover is made 150 ms after the split, long before any lease runs out.

**The cost.**
- A lone survivor's first write waits for a round of testimonies, which managers ask for every 1.5 s.
- If two of a group's drives fall silent together and a manager is silent too, or restarts first, the survivor takes no writes until one of those drives returns or an operator runs `map confirm`.
  Two racks that go dark together often include a manager's. One dark rack, or failures that come one after another, need nothing new.

**What is left.** If the survivor dropped its copies one by one without serving in between, and the managers then restart in the split, they count only the second drop:
`known_bug_managers_that_restart_in_a_split_forget_that_a_drop_never_served`. At first they counted every drive that the group had ever dropped. But a past witness shares a rack
with a copy, so an ordinary return with a dark rack would then need an operator. A fix must record durably in which config each group last served.

**Tests.** Those in `splits.rs`, of which the first replaces the known bug's, and `testing/model/tests/splits.rs`. The planted bugs are `survivor-overlooks-a-fork`, `restarted-manager-releases-a-survivor`,
`held-survivor-seems-to-have-served`, `both-of-two-go-on-alone` and `keeping-one-is-unannounced`. Tests of lone survivors now have their managers exchange testimonies, as real ones do.
