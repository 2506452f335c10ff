# A disk that moved in from another back end got another serial

Promise P1. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** After an attached volume was retyped, its vhost-user socket gave the id of Cinder's temporary record as its serial.

**The cause.** The driver took the serial from the record that it was given, and could correct it only while the volume was detached.

**The fix.** `identity` takes the id that the temporary record's `migration_status` names. That costs nothing.

**Test.** `test_a_migration_keeps_the_serial_and_has_cinder_swap_the_names`.
