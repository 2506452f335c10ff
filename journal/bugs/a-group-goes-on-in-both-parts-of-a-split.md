# A group went on in both parts of a split cluster

**How it showed.** Two etcds ran at once, and the network was split with one in each part. Groups served in both, and got two histories. The independent check's story is `split-fork-with-survivors`.

**The cause.** We had blamed ties, since either half is a write quorum. That was wrong, and the parts need not be halves. The part with two of a group's copies makes an ordinary
failover, which needs one manager and no quorum. The third copy goes on alone in the other part. The model's `breaking_ties_is_not_enough` shows it.

**The fix.** Either every failover must ask somebody whom the survivor also asks, or the survivor must ask everybody who could have made one. This fix did the second:
every manager had to testify, and none might have restarted since the silent copies were heard. A group that has only two copies could
go on from each of them, so keeping only one is now announced too, and needs a read quorum or most managers.

The story still failed after that, because the rebuild took a survivor that had been activated for one that had served. It now knows that an unannounced record has not.

**The first attempt had four faults.** The review found the second as well.
- Managers that had restarted counted only a group's last drop, since they did not know whether it had served since the one before. Counting every past drop
  made a return with a dark rack need an operator, because a past witness shares a rack with a copy. Now the copies' last writes, and `served_in` in the record, show when it served.
- A survivor counts its recruit first and drops its old partner afterwards, so it seemed to keep two drives. Only those that it last served with count now.
- A copy and a standby were taken for a pair that could fail over. So racks that went dark one by one needed every manager. Only members in two racks are such a pair.
- A survivor was given a new member before it was held back, and so stopped answering reads.

**What was rejected,** on paper.
- Announcing every failover. It would take three transactions and a barrier on most drives of the cluster, and has 30 ms.
- Having most managers agree to every failover, so that most would do for a survivor. That is a consensus of our own, on the path of every stall.
- A lease, so that managers stop when they hear no quorum. The failover is made 150 ms after the split, long before any lease runs out.

**The cost.**
- A lone survivor's first write waits for a round of testimonies, which managers ask for every 1.5 s.
- A group that loses its second copy before it has served with a third waits for an announcement, as one that calls back a resting copy does. So does the first
  failover after a power cut of a group that has never been written to with its present members.
- **It broke promises L4 and L6.** If two copies fell silent together and a manager was silent too, or restarted first, the survivor took no writes. [A later fix](survivor-waits-for-every-manager.md)
  changed the other side of the split, so that most managers now do for a survivor.
- The same wait meets a group that has taken no write since it dropped a dead copy, if a power cut follows and another copy stays dark. Nothing then shows that it served in between.
- The group's record has a new field, so the formats of the map, the wire and a copy's metadata changed.

**Tests.** Those in `splits.rs`, of which the first replaces the known bug's, and `testing/model/tests/splits.rs`. The planted bugs are `survivor-overlooks-a-fork`, `restarted-manager-releases-a-survivor`,
`held-survivor-seems-to-have-served`, `both-of-two-go-on-alone`, `keeping-one-is-unannounced`, `recruit-counts-as-kept`, `only-the-last-drop-has-rivals` and `held-survivor-gets-a-member`. Tests of lone survivors now have their managers exchange testimonies, as real ones do.

**The review** of the second attempt tried four counted copies, rivals in one rack, and heads from a lost history, by reading. It found no way to two histories, and the changed tests as strict as before.

**A stall that the fix caused.** Seed 27 of `untimely` killed a server just after its group had dropped a surplus member, and a guest waited 118 ms where 100 are allowed. The second drop had to be announced.
The manager looked at it as soon as half of the servers had answered, found no read quorum, and dropped the proposal. The other answers came within a millisecond, but the primary asked again only after 100.
A manager now keeps such a proposal for those 100 ms, and looks again with each answer. The rule itself is unchanged. `a_change_goes_on_with_the_answer_that_rules_out_a_fork` catches `late-answers-wait-for-the-primary`.

**A test that the fix emptied.** In `a_lone_survivor_keeps_its_witness_however_full_that_is` the managers exchanged no testimonies, so its survivors were held back, and it missed its planted bug. They now do, and it asserts that the survivors serve.

**A later review found three more ways to two histories,** by reading, and showed each at the managers.
- A copy and a standby were no pair that could fail over. But the other etcd could make that standby a member, just as the network split, and then it was an ordinary failover there. Now a
  witness never counts among the drives that a group keeps when it drops a member, so that change is announced. The cost is an announcement when a group loses a second copy while it is being rebuilt onto
  its witness. The test is `a_copy_and_a_witness_that_has_just_become_a_member_make_no_ordinary_failover`, with the planted bug `witness-counts-as-kept`.
- A group that had never served needed only a write quorum in order to start, whomever it had dropped, and either half is one. If it has dropped a drive it now needs a read quorum, so in exactly half
  of a cluster it waits three seconds for the casting vote. The test is `a_new_group_does_not_first_serve_in_both_halves`, with `new-group-serves-in-both-halves`.
- When the split ended, the rivals' reports counted as their having been heard, although the same reports cast doubt on the map. A survivor that asked before etcd had settled that doubt was let go on.
  Nothing now rules out a fork while a doubt is open. The test is `the_reports_that_end_a_split_do_not_release_a_survivor`, with `doubted-reports-release-a-survivor`.

**The review of those three** found that a witness was still kept if one proposal both counted it and dropped the copy. It no longer is (`a_witness_is_not_kept_by_being_counted…`). The other two held.
