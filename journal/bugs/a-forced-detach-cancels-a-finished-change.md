# A forced detach cancelled a change that had succeeded

**How it showed.** etcd was restored to a copy that had a snapshot's intent, but not the transaction that ended it. The copy was confirmed. While the
volume's groups were stalled, a forced detach cancelled the intent, and the snapshot was gone.

**The cause.** The drives noted an intent, but not its end. And an intent was taken as proof that nobody depended on the change yet.

**The fix** has two parts.
- A command is answered only once a write quorum has noted the end of its intent. So that copy is refused. This also keeps a delete from cancelling a clone that was reported as made.
- A guest hears of the change sooner than that, and may have written in the new layer. So a forced detach no longer cancels the change. It detaches the
  volume both as it is and as the intent will leave it. It still cancels the making of a clone, which no guest can be using.

**What was rejected,** on paper: letting the waiting change take effect with the detach. Groups would then merge or drop layers on the word of a record that no catalog has.

**The cost.** One more round trip and barrier for each command that changes a volume, other than a creation.

**Tests.** In `old_maps::`, `a_forced_detach_cancels_no_finished_change_in_a_copy_from_its_middle`, `no_copy_from_the_middle_of_a_command_that_succeeded_is_confirmed` and
`a_forced_detach_keeps_a_change_that_a_guest_may_depend_on`. The planted bugs are `command-done-unnoted` and `forced-detach-cancels-a-change`. The review found nothing here.
