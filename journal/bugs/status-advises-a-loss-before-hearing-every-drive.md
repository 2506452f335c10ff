# Status advised a loss while an old copy and a witness still had everything

**How it showed.** In the simulator's `attrition` profile both counted copies of a group were destroyed, and its old copy had just come back. For a second or more,
`status` named only the two dead drives, and said to run `accept-loss` if their data was gone. The command would have been obeyed, and the whole group would have
read as errors. Reading that code showed a second way: a witness that was only switched off was not among the drives to bring back.

**The cause.** Managers go by the last reason that a member has given for the stall. It names as missing only the drives that writes wait for, so an old copy that
runs and has not been heard was neither missing nor away. And the advice listed only members.

**The fix.** An old copy that runs, and that the stall does not list as heard, is waited for like a counted one. `accept-loss` is refused meanwhile. The advice for a
stalled group also names every standby that has been its witness, and the drive that is being waited for.

A third way showed once drives were [left alone](overruled-drive-is-overwritten.md) for any write that a trusted survivor lacks. Such a copy takes no role, so a
group whose counted copies then died seemed lost. It is now waited for too, and `status` says to run `accept-loss --discard-newer`, which gives it its role back.
`no_loss_is_accepted_while_the_old_copy_is_left_alone` catches `left-alone-copy-is-given-up`.

And a fourth: the witness had just been relieved for a new copy that never got to serve, so the record named none, and nobody was waited for.
`an_old_copy_is_waited_for_beside_a_witness_that_has_been_relieved` catches `relieved-witness-is-forgotten`.

**Tests.** `no_loss_is_accepted_before_an_old_copy_that_runs_has_been_heard` and `a_witness_that_is_off_is_named_before_a_loss_is_advised` catch the planted bugs
`loss-advised-before-old-copy-is-heard` and `witness-that-is-off-goes-unnamed`. The simulator's eager operator checks every such piece of advice.

**The cost.** An old copy that runs but is cut off from its group holds up `accept-loss` until it is reached or stopped. The refusal names it.

**The review** was by reading, and found no flaw. It came before the fourth case was found.
