# A guest hung in a healthy cluster after a rebuild in doubt

**How it showed.** A group's current copies were destroyed together with etcd, and the operator ran `map rebuild --accept-missing` and then did as `status` advised. The cluster
was called healthy, but a guest that had kept running never had another write answered. That breaks C3 and C10. It was found by reading, and reproduced on real processes.

**The cause.** A group in doubt kept the config of the old copy that was found, and counted on from there. The gateway remembered a higher one, so it ignored every new route and
epoch. Where the group did pass that number, it used numbers that the lost history had used. So a gateway's receipt could be from "after" an accepted loss, and not be forgiven.

**The fix.** Such a rebuild notes a config far above those of all groups that it found. A group skips to it with its first proposal, or when its loss is accepted. It cannot serve without
its absent drives before one of those.

**What was rejected,** on paper.
- Skipping in the rebuild itself, as a certain group does. If the drives return before the group has gone on, their higher config is what lets the next rebuild choose without an operator.
- Having a gateway take a lower config from a newer map. Its receipts would still have two meanings.

**The cost.** The record of notices has another field. Each such rebuild uses up 65,536 of a group's four billion configs.

**Tests.** `map_rebuild::a_running_guest_goes_on_after_the_loss_of_etcd_and_of_the_only_current_copies` on real processes, and the manager's `a_group_in_doubt_goes_on_above_every_config_that_was_missed`.
The planted bugs are `proposal-reuses-missed-configs` and `loss-reuses-missed-configs`.

**What the same trials showed.** If no copy of a group was found, its loss was accepted, and its drives then returned, `status` asked for another rebuild. That was refused for "two unrelated
groups", with advice about new drives, since the record that the first rebuild made up has another origin. Such a record now has no rival. The test is
`a_group_that_was_given_up_whole_is_not_taken_for_two_when_its_drives_return`, and the planted bug is `stand-in-has-a-rival`.

**The review,** by reading, found no hole in the skip. It noticed that a successor's verdict walked every config, skipped ones too. It now looks only where a term begins or ends.
