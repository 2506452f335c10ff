# Changed tests: seals and the store

| Test | Old check | New check | Why |
|---|---|---|---|
| `known_bug_a_thin_link_beside_a_probation_churns_a_group` | Seed 46 of `strained` must churn a group. | That seed must pass, in `a_thin_link_is_left_out_although_another_server_is_on_probation`. | Seals dealt the seeds anew, and none of that story's first 83 churns. The bug is open, and its two scripted expected failures remain. |
| The excuse `refilled_place` | Any loss of the map since the operator began to wait for balance. | Only one since the `status` that showed balance was asked for. | A reviewer found that it was wider than [its reason](chance-failures.md). |
| Planted bug `barrier-credits-inflight` | `every_crash::overlapping_commits` | `a_checkpoints_barrier_brings_no_seal_for_a_frame_that_is_being_written` | A seal's own barrier hid the mistake. Only a checkpoint's barrier, with FUA, still meets a frame that is being written. |
