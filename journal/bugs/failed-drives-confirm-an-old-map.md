# Drives that had failed came back and confirmed an old map

**How it showed.** Two drives of three failed, and guests went on with the third. The two worked again after a power cut, and etcd was restored while the
third was dark. They confirmed the old map, a guest read old data, and the groups had two histories. The independent check's story is `failed-drives-return`.

**The cause.** Quorums had one exception: drives that were reported as failed or replaced were not waited for. A drive cannot record its own failure, so when it
returns it cannot tell that from a power cut. The rule for lone survivors had the same exception, and took a failed copy for one that could not have gone on.

**The fix.** Both exceptions are gone. A quorum is a share of the electorate, whatever is said about the absent. A failed drive loses its vote as any other does,
by an election that a quorum notes, and that now happens at once if its server has another drive. Otherwise an operator gives it up: with `map confirm`, or with the
`trust-survivor` or `accept-loss` that such a disaster needs anyway.

**What was rejected,** on paper.
- Letting a replacement inherit its slot's vote. The old drive can be put back.
- Taking the vote of a server whose drives have all failed while it still holds copies. If shelves lost power one after another, the last would be the whole electorate.

**The cost.** If more than half of the votes are on drives that fail together, or are silent beside them, nothing is rebuilt until an operator has spoken. With one drive
in each of three servers, that is any two. And if the managers restart while two copies of a group are broken and the third has not yet gone on, it waits for `map confirm`.

**Tests.** `electorate::drives_that_had_failed_return_and_confirm_no_old_map`, `a_survivor_waits_for_copies_that_had_failed_before_the_map_was_read` and
`a_failed_drive_leaves_its_share_to_the_others_of_its_server`. The planted bugs are `failed-drives-are-not-waited-for` and `failed-copies-taken-for-dead`.
The model in `testing/model/src/quorums.rs` now has failures, returns and rebuilds, and finds the bug without `CountFailedDrives`.

**Tests that changed.** The known bug's test required the gateway to start, which no sound rule allows. `old_maps::drives_that_are_known_to_be_gone_are_not_waited_for` asserted the
exception, and now asserts its opposite. The simulator's operator may run `map confirm` after 20 s of calm, if `status` asks for it and two drives have been destroyed.
So does that of `lost_disks::a_blank_copy_does_not_vote` and of the two tests in `witnesses.rs` that lose two drives of three.

**What the fix uncovered,** in the simulator. `accept-loss` said that a group had lost nothing while it peered after being given a new member. It now asks to be repeated.
And a cluster was called healthy while its running drives were no read quorum, so that its map could not have been rebuilt.

The exception had also hidden that `map confirm` after a power cut gave up the very drives that were waiting for it, so that nobody lost a vote:
`electorate::an_operator_confirms_the_map_after_a_power_cut_in_which_most_drives_were_destroyed`.

Two more showed once a drive counted as replaced only after four seconds.
- An operator who trusted a survivor within that time gave nothing up, and the group then waited for `map confirm`. Managers now give up a drive that the decision has overruled
  as soon as they find it gone: `loss::a_survivor_that_is_trusted_before_a_drive_is_known_to_be_gone_goes_on`, and the planted bug `late-news-escapes-a-decision`.
- A drive that was wiped three times in those seconds shared its server's vote with all its predecessors, so one more loss left no quorum (`snapshots`, seed 9100054). A drive now loses
  its vote as soon as another runs in its slot: `electorate::a_drive_that_is_replaced_again_and_again_has_its_servers_whole_vote`, and `replaced-drives-share-the-vote`.

**The review** ran 2,250 random walks through halves, failures and returns, restores, restarts and rebuilds, and no confirmed map lacked a command. It found the changed tests as strict
about safety as before. Those that now need an operator are weaker about availability, which is the cost above.
