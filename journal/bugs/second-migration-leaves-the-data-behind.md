# A second retype left a copy of the volume behind

Promise S8. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** A volume was retyped to another back end and back, and deleted. A whole copy stayed in the second project.

**The cause.** Cinder gives the record that it deletes only those keys that `update_migrated_volume` returns, and ours returned none. So it deleted the volume's first name.

**The fix.** It returns `_name_id` and `provider_location`. That costs nothing.

**Test.** `test_a_migration_keeps_the_serial_and_has_cinder_swap_the_names`.
