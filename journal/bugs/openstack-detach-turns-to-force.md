# Any OpenStack detach turned to force after five seconds

Promises B3 and O3. The guide admitted it, and a separate model run that listed the promises counted it as broken.

**How it showed.** A detach during a gateway's restart of over five seconds took the volume by force, without the acknowledged writes that the gateway still retained.
Each detach also struck out every deposed attachment of that gateway, whoever's it was.

**The cause.** Nova's evacuation makes the same call as any detach, and the driver took silence for the difference.

**The fix.** `Word` in `attachments.py` says what is known of an attachment that is to end, and only that licenses force.
An ordinary detach records the release. If the gateway is silent it returns, and the volume stays `releasing`, so nobody else can attach, revert or delete it.
The Nova add-on puts `evacuates` in the destination's connector. That forces only an attachment of the same instance, which Nova has already detached.
A forced detach leaves the attachment listed as deposed. No call touches an earlier deposed attachment.

| Considered | Why not |
|---|---|
| Failing the detach | An evacuation detaches first, with the dead host's stored connector, and would stop there. |
| Cinder's `force` argument | An operator's `os-force_detach` does not set it. |
| Leaving an evacuated guest deposed | That bars its migration and resumption until the dead host returns. Whoever evacuates has declared the host dead. |

A wrong guess: that a forced release leaves its attachment deposed. The test showed that it does not, so a forced detach uses the volume's `detach`.

**Tests.** `test_a_detach_waits_for_a_silent_gateways_unflushed_writes` and `test_a_forced_detach_takes_the_volume_but_no_detach_forgets_its_guest` fail on the old driver.
`test_nor_when_a_host_is_dead` fails each call of both forced paths. The `ledgers` step of `scripts/check-openstack` evacuates with the real Nova.

**The cost.** An evacuation waits five seconds twice for each volume, and not once. It needs the new add-on on its destination.
The volumes of an instance that is deleted on a dead host stay busy until that gateway returns, or an operator forces them. So does a volume whose migration's source dies before handing it over.
