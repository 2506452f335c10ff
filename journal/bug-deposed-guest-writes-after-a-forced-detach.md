# A deposed guest's writes reached the disk after the command had succeeded

Found by a separate model run that tested a record of requests under faults.

The gateway was cut off from the managers, and the servers were paused during a forced detach. Writes that were sent afterwards got errors, and yet the next holder read them. The groups are fenced by a task, which the command did not await.

Volumes and gateways now show `fencing`. A forced detach, a forced release and an evacuation wait up to two seconds for it to end.

**What is left.** They must succeed while no group serves, so after that they only say that the old host may still write. To refuse those writes, a server would need a manager's word after every pause.

The test is `answers::a_volume_is_fencing_until_its_groups_have_shut_its_deposed_guest_out`.

With that wait the finder's script said kept in three runs. The wait probably only outlasts it, so the bug stays listed.
