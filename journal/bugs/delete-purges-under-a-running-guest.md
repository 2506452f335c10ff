# Cinder purged a running guest's disk while its gateway restarted

Promise O3. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** After `cinder reset-state`, a delete was refused while the gateway ran. With the gateway away for a second, it purged the disk. A revert zeroed a flushed block.

**The cause.** A silent gateway's volumes show no clients. The driver took that for "no guest", and ended every attachment that OpenStack had made as a dead service's leftover.

**The fix.** `release_leftovers` ends an attachment only if it is a service's, its gateway reports it, and it has no client. It never turns to force. An instance's attachment always means busy, since a stopped or redialling guest has no client either.

**Tests.** `test_nothing_is_deleted_or_reverted_while_its_gateway_is_silent` and `test_a_stopped_instances_volume_is_not_deleted`.

**The cost.** After `reset-state`, a volume whose instance has really gone needs `holdfast volume release` before Cinder can delete it. The log says so.
