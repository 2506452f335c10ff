# Both standbys hung before a cut, and one dead server then needed an operator

Promise L3. **It is [still open](#a-running-limper-still-stays-out) in two cases beside a limping drive.**

**How it showed.** In the outside check's story `cut-offs-in-turn`, the drives of one rack and of one more server hung a second before a power cut. Another server did not return. One group then waited for
`trust-survivor`, although five servers of six were running.

**The cause.** One of the group's copies was on a hung drive, so the other two proposed to go on without it. Only [a standby](../../crates/core/replica/README.md#who-is-the-witness) can be named as the witness, and
both were among the hung drives. A fourth drive was fit, but managers replaced silent standbys only afterwards, and the power went first. That left a record with two counted copies, and one of those did not return.

**The fix.** Such a proposal now says that it has found no witness. A manager that knows of other drives does not accept it, but makes up to four of them standbys too. The group asks those, and proposes
again. When there is nobody left to add, the drop is accepted as before. Managers have always changed standbys at any time, so nothing that protects data has changed.

Drives that are up come first, but any is offered that is not known to be full or gone. In the stories the managers are paused, and find the proposal only after every server has died.
We first left out drives that were reported as hung, and then those that had not been up for three seconds. Each time seed 41001 of `cut-offs-in-turn`, in which four servers of six hang, still needed an operator.

**What was rejected.**
- Holding the drop back only when the manager knows that both standbys are down. A report shows that up to three seconds late.
- A third standby. It would have passed this story, and failed one with another hung drive.
- Letting the manager name the witness in the same change. If that drive were down too, dropping it would have to be announced.
- Treating every drop without a witness like this. We built that first. It also held up the drop of a copy in maintenance, for which managers find a witness beforehand, and fifteen of the managers' tests failed,
  whose servers never name one.

**The cost.** When a copy fails with both standbys, guests wait for one more change of the record and one more round of peering. That takes up to 450 ms if none of the new standbys answers either, as when a rack goes dark while all other drives are too full to be witnesses. If the manager that is asked has died too, each of the two proposals waits 100 ms for its repeat. The wire has one more request.

**What is left.** If no other drive works, or none of six standbys answers, the group goes on from two drives, as it does in a cluster of three. If the power then goes and one of the two does not return, the other
[needs `trust-survivor`](../../docs/limits.md#only-one-copy-is-left-after-a-restart), as qualification Q10 allows. It cannot be told from an old image of itself (D2), and refusing to serve from two drives would break L2 and L4.

**Tests.** The story `standbys-hang-before-a-cut` failed in 5 runs of 5 before, and in 0 of 6 after. That seed of `cut-offs-in-turn` failed in 0 of 3 in the end. `a_fourth_drive_becomes_the_witness_if_both_standbys_stop` plays it in the simulator, with drives that hang and with servers that lose
power. The planted bugs are `unwitnessed-drop-is-accepted-at-once` and `lost-connections-leave-nobody-to-offer`.

**The review** tried, by reading, to make the offer and the trimming of standbys undo each other, and to have the offer forget an earlier drop. Both held. It found that each offer looked at every drive, which
would have taken seconds when a full fleet lost a rack. A manager now looks at 128.
A second reading, once drives that have long been silent were offered too, found no fault. Such a drive erases nothing without a manager's release, and is trimmed like any standby. But if there is one, a drop without a
witness always takes the extra round.

## Beside a limping copy

**How it showed.** The outside check found this with seed 45001 of `cut-offs-in-turn`. A group had left out a limping copy, which was running. Its witness hung, and so did the cluster's other two
drives, so there was nobody to offer. After the cut, one dead server needed `trust-survivor`. No saved write was at stake.

**The cause.** A copy on probation was called back only when a counted copy failed. When the witness failed, the group went on from two drives.

**The fix.** A group that can get no witness counts that copy again, in the very change that drops the last one. If the copy has not caught up by then, it is counted as soon as it has, however slowly it writes.
It is left out again once a standby is fit. Any member may be counted at any time, since it has no vote until it has been activated, so no rule that protects data has changed.

Such a copy is still dropped if it holds up one write for 1.8 s. That now earns it a rest like any other drop, or it would be called back and dropped without a pause.

**The attempt that failed.** At first the copy had to have caught up in the last epoch that was activated, and a serving group waited for its standbys' answers before it counted it. The story failed in 1 run of 3.
The group had tried its other standby first, and had activated that epoch before it found that drive hung too. The copy had missed no write, but passed for being behind, and the power went before it was counted.
Now it need only have caught up in the last epoch that has a write. The same test keeps it counted in the next peering, which also ends [one cause of churn](thin-link-is-waited-for.md#what-is-left).

We did not make the limping copy the witness, although that would need no catch-up. A witness takes unsaved writes, and this drive may be the last to have the blocks beneath them.

**The cost.** Guests wait for the limping copy until a standby is fit, and for at least 6.4 s. Such a group is not offered further standbys at once, but gets them when managers replace the silent ones.
A copy that gets stuck again and again costs a pause of 1.8 s after each rest, which grows to 14 s. No format changed.

**What is left.** While the limping copy is behind, stuck or resting, it is no better than a drive that is away. The group then goes on from two drives, as above.
The review found [two cases](#a-running-limper-still-stays-out) in which it does so although the limping drive could serve.

**Tests.** The story `standbys-hang-beside-a-limp` failed in 4 runs of 4 before, and in 0 of 8 after.

| Scripted test | Planted bug |
|---|---|
| `a_copy_on_probation_is_counted_in_the_change_that_drops_the_last_witness` | `witness-goes-and-the-limper-stays-out` |
| `a_group_that_has_no_witness_calls_its_limping_copy_back_once_that_has_caught_up` | `limper-stays-out-beside-no-witness` |
| `a_copy_on_probation_is_at_fault_only_if_it_goes_without_the_witness_that_it_should_have` | `stuck-limper-never-rests` |
| `a_copy_that_was_just_counted_is_kept_if_the_config_changes_before_it_is_activated` | `unwritten-epoch-drops-a-copy` |

The last used to expect that a copy is dropped if it missed an epoch in which nothing was written. It now expects that only if something was.
The review found that this had made it less strict: it passed without the older rule, which keeps a copy that caught up in the config before it was counted. It now has a case that only that rule
satisfies, in which the copy caught up in the first round of that config and the last write is from the second.

## A running limper still stays out

This broke promise L3. A separate model run found it while trying to break that fix.

**How it showed.** On real processes, a drive was put on probation and the spare drives hung. Then the power was cut, and one server did not return. Groups needed `trust-survivor`, because they had
been saving to two drives while the limping one ran. No data was lost.

| Cluster | Runs that failed |
|---|--:|
| Four servers, and the limping one restarts before the cut | 3 of 3 |
| The same, on the build before the fix | 1 of 1 |
| Four servers, with no restart | 0 of 2 |
| Six servers, once with the restart and once without | 2 of 2 |
| No drive limps | 0 of 2 |

So the old build fails too: the fix did not cause this, but is incomplete.

**The causes.** There are two, each with a test in `prepare_round/tests.rs`. Each test first shows that the group takes the third drive when that one condition is absent.

| Cause | Test |
|---|---|
| The limping drive is not a member, so there is no copy to call back. Nor is it made a witness: `witnesses_for` passes over a standby that is excused, and `offer_more` offers only drives that are in service. | `a_limping_standby_is_the_witness_of_last_resort` |
| It is a member, but the only standby has been made a member too. `limper_to_call_back` then takes the group for one with no standby at all, which leaves a limping copy out on purpose. | `a_limper_is_called_back_if_the_only_standby_has_become_a_member` |

The testing model inferred the second from the code and the logs. Its test shows that the code does this, but not that it is what happened in those runs.

**The fix.** A group that would otherwise go on with too few drives takes any standby that answers, excused or not. Managers offer limping drives once no other is left (`a_limping_drive_is_offered_as_the_witness_of_last_resort`).
And a standby that has become a member still shows that the cluster has a fourth drive.

The record does not say why a drive is excused, so a standby in maintenance is taken too. It is then awaited, and `status` says not to stop it yet. A first draft took it whenever the group lacked a witness, also in the place of a copy
in maintenance. A rack that held both could then never have been stopped, so some drive that is not excused must be missing. We have not repeated the runs on real processes.

**What else the review found.**
- In 6 runs of random limps, hangs and cuts, with 39 rounds between them, no saved data was lost and no read was stale. In 16 of those rounds, service waited for over 12 s while one server stayed away after the cut.
- In the simulator, 0 of 1,504 fresh seeds from 460000000 failed.
- One lead was not run. `is_unwitnessed` ignores excused drives, so a drop of one that leaves no witness is not held back for more standbys to be offered.
