# The flattening of a deleted clone could not be cancelled

Found by a separate model run that tested the commands.

`job cancel` found the volume by its id, and then sought it again by its hidden name. It now passes the record on. The test is `answers::the_flattening_of_a_deleted_clone_can_be_cancelled`.
