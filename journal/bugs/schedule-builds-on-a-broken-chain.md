# A schedule went on building on a chain that lacked a file

**Found.** A separate model run that tested backups found it, once. Every backup was damaged, and `status` said that all was well.

**Cause.** An increment did not look at its base, and `backup run` knew only one of a prune's errors as damage.

**Fix.** A backup is full if a file of its base is missing or cut short. After any failure of its prune, `backup run` verifies the new backup, and makes a full one if need be.

**Test.** `a_schedule_builds_on_no_chain_that_lacks_a_file` and `a_chain_that_lacks_a_file_is_no_base`.

**Cost.** Each increment lists the volume's files. Rot within the oldest backup's large parts is still found only by `verify`. Speed was not measured.
