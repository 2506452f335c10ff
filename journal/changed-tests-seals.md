# Changed tests: seals and the store

| Test | Old check | New check | Why |
|---|---|---|---|
| `known_bug_a_thin_link_beside_a_probation_churns_a_group` | Seed 46 of `strained` must churn a group. | That seed must pass, in `a_thin_link_is_left_out_although_another_server_is_on_probation`. | Seals dealt the seeds anew, and none of that story's first 83 churns. The bug is open, and its two scripted expected failures remain. |
| The excuse `refilled_place` | Any loss of the map since the operator began to wait for balance. | Only one since the `status` that showed balance was asked for. | A reviewer found that it was wider than [its reason](chance-failures.md). |
| Planted bug `barrier-credits-inflight` | `every_crash::overlapping_commits` | `a_checkpoints_barrier_brings_no_seal_for_a_frame_that_is_being_written` | A seal's own barrier hid the mistake. Only a checkpoint's barrier, with FUA, still meets a frame that is being written. |
| `rack_cuts_during_recovery` | Some cut in seeds 0..200 meets a write of the index, by chance. | Those seeds are unchanged. Seeds 240..256 are added, and aim their first cut at such a write. | Seals dealt the seeds anew, and none of the 200 met one. Every seed passed. |
| The simulator's operator, in `lostmap` | Never ran `map confirm`, so a seed that destroyed half the drives ever enrolled could not become healthy. | Runs it as in other profiles, once two drives are destroyed. The storm must be over, every slot up, and the map confirmed as current. | Seed 56 wiped one of three slots three times before the managers had written any off. `status` rightly advised that command. No check changed. |
| `a_new_drive_in_the_dead_ones_slot_ends_the_wait` | The group then serves with no operator. | It stops waiting for the drive, stalls for `trust-survivor`, and then keeps every promise. | The old check demanded [a silent loss](bugs/sealed-doubts-are-given-up.md) whenever the write had been saved. |
| `sharedtails`, and `a_copy_that_has_lost_the_last_write_does_not_settle_anothers_doubt` | Left out a lost write beside a damaged seal until the upgrade was finished. | Draw it always. | Stricter. |
