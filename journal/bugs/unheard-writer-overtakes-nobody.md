# A guest that wrote unknown to the managers overtook nobody

Promises O2 and O5. It was a known issue.

**How it showed.** A guest migrates and stays idle, so its volume stays behind. The old host is cut off from the managers, and by mistake another guest is booted there, and writes.
The first must then get errors. It went on with the changed disk, in four ways.

| | Why |
|---|---|
| The volume was forced across | Only the old owner knew of the writer. |
| The old owner's gateway restarted after the second guest had ended, or its host rebooted | Then nobody knew. |
| The old owner had been cut off before the destination started | It dated the second guest by old news, which made that look the earlier. |
| The destination was started without an invitation, on a host that its guest had just left | That host could not say `Present`, so the date did not move on. No fault was needed. |

**The cause.** A destination is [overtaken](stale-source-takes-the-volume-back.md) by a writer with a later date. Nothing saw to it that the owner knew the date, or that news of the writer outlasted the owner.

**The fix** has one rule for each.

1. No destination is greeted until the owner has said that it has `Heard` of it. So the owner dates every later guest after it, and knows that a visitor has a guest. At first we [missed one that starts during a handover](destination-greeted-during-a-handover.md).
2. While one has, no group takes a new writer's write until it has saved that writer's date in the volume's fence. A gateway hears every group's before it answers a visitor, yields, or
   lets a destination go on after `attach --force`.

The second needs no manager, so promise L6 holds. The date rides on the request that opens a stream, which already waits until the fence is durable. So the owner only has to open its streams again.

A destination that is [seen to wait](destination-starts-before-its-source.md#the-fix-for-a-port-in-the-command-line) is given a later date, which the owner must not give to a guest too. That took two more changes.
The owner has a writer's date recorded only when it has heard of a later one. And a destination whose host has been sent away is refused even if it is seen to wait, as promise O7 says.

**What we decided against.**

| Option | Why not |
|---|---|
| Hold the new guest's write until the managers have recorded it | A dead destination still seems to be present. A guest that restarted beside one would then need the managers, against promise L6. |
| Refuse every destination after `attach --force` | That is the documented way on when a source's host dies. |
| Tell only one group | The write would wait for a group that it does not touch. |
| Name every writer to the groups, with or without a visitor | Each boot would open its streams twice, and so would each migration, within its pause. |

**A false date.** At first a hostile owner could name a date that was yet to come. A group keeps only the latest, so until it came it hid every true one, and a stale guest went on.
Once it had come, it overtook a rightful destination. Now a permit carries the date of its grant, and a group takes any later one for that. An honest gateway gets each permit with its grant, so it loses nothing.
A hostile one can claim only what it could have told the managers while it had the volume. We cut the date down and do not refuse the stream, so that no guest waits if a rebuilt map has an earlier date.
For such a map, a gateway still believes no date that is later than the one at which it got the volume. The cost is one more number in a permit.

The test that showed the bug wrote the false date straight into a scripted group, where no check can be. Its successor, `a_false_date_from_a_former_owner_hides_no_later_writer` in the fuzzer's crate,
names it to real shards under a real manager's permits. It catches the planted bug `false-date-is-saved`.
Two reviewing models read the fix and found no hole. No single test now follows a false date all the way to a guest.

**Tests.** `migration::a_guest_that_writes_unknown_to_the_managers…` plays the first two ways with real QEMUs, and `a_destination_does_not_start_until_it_is_invited…` the others.

| Test | Planted bugs that it catches |
|---|---|
| `identity::a_writer_that_the_managers_never_hear_of…` | `groups-not-told-of-writer`, `forced-destination-does-not-wait` |
| `identity::an_owner_that_has_forgotten_a_writer…` | `yield-before-the-groups-speak`, `relay-before-the-groups-speak` |
| `identity::a_destination_is_not_greeted_until…` | `greeted-before-the-owner-hears`, `uninvited-destination-greeted` |
| `identity::an_owner_names_a_writer_only_once…` | `writer-of-today-named` |
| `identity::a_destination_of_an_earlier_visit…`, which used to let a waiting one go on | `dismissed-destination-excused` |
| `a_group_keeps_the_newest_writer…`, in the fuzzer's crate | `fence-ignores-writer` |

**The cost.** A destination starts later by one more change in etcd for each disk, and not at all while its source's gateway is down or cut off.
One without an invitation waits for one, until its host's visit ends. `holdfast status` names both waits. After an owner's start, or a forced attach, a migration waits for all the volume's groups, and not only for those that it uses.
A guest's flush would wait for them anyway. There is one more number in a fence, in a volume's record and in the opening of a stream: wire protocol 17, map format 12 and copy metadata 8.

**Review.** A reviewing model ran 273 random migrations of real QEMUs over NBD between three gateways, with restarts, forced attaches and managers down. All 79 stale guests were refused, and all 251 rightful writes succeeded.
It checked the changed tests, and found two faults by reading, which are mended. A false date was believed as soon as it came, and so was sure to refuse some guest. And `status` did not name the wait for an invitation.

After the review's two findings had been mended, the same script refused 31 more stale guests of 31, and all 115 rightful writes succeeded. Before the fix, it had let 5 of 14 write.
