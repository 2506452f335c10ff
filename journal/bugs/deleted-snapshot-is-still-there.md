# A snapshot's delete succeeded, and deleted nothing

Found by a separate model run that tested the commands.

After its volume had been renamed or deleted, a delete by name and id got 200, because not finding the name passed for "deleted already". The managers now seek the snapshot by its id, and refuse if it is still there.
That costs nothing. The test is `answers::a_snapshot_that_lives_on_under_another_name_is_not_called_deleted`.
