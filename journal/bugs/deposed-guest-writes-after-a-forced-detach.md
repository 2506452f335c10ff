# A deposed guest's writes reached the disk after the command had succeeded

Found by a separate model run that tested a record of requests under faults.

The gateway was cut off from the managers, and the servers were paused during a forced detach. Writes that were sent afterwards got errors, and yet the next holder read them. The groups are fenced by a task, which the command did not await.

Volumes and gateways show `fencing` until either the old gateway or all the groups have heard. A forced detach, a forced release and an evacuation wait 15 seconds for that, and then fail, saying that the map has changed and the old host may still write.
Our first fix only warned, which was still a false success.

To refuse those writes instead, a server would need a manager's word after every pause or partition, and guests would stop with the managers.

**The cost.** If the gateway is silent and a group does not serve, those commands fail, although they take effect and an attach or a delete can follow. A gateway's word is believed, so a hostile one can write until the groups have heard.

The tests are `answers::a_volume_is_fencing_until_its_groups_have_shut_its_deposed_guest_out` and `force_succeeds_only_once_the_gateway_or_the_groups_have_shut_the_guest_out`.
