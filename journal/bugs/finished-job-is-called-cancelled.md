# A job that was done was called cancelled

Found by a separate model run that tested the commands.

A job's state was inferred from the present map, so a finished rename was "cancelled" after a second one.

A volume's record now keeps how its last eight deletes, renames and rollbacks ended (`decide/endings.rs`). Where nothing shows it, the state is `unknown`.
That takes up to 90 bytes, and needs release 3. Until then such jobs, and cancelled ones, are `unknown`.

The test is `answers::a_job_is_known_by_how_it_ended_and_not_by_what_is_so_now`.

## Release 2's command could not read `unknown`

Found by a separate model run that tested upgrades. Its `job watch` of a cancelled delete failed with "unknown variant", long after its timeout.
Until `upgrade finish` the API now says `cancelled`, as release 2 did, and adds `is_unknown`, by which later commands know the truth. The test is `release_2_is_told_of_no_state_of_a_job_that_it_cannot_read`.
