# Two answers that a restored etcd could make untrue

**How they showed.** By reading "What is left" in [old-maps.md](../docs/design/old-maps.md#what-is-left), which is to hold only what no design could avoid.

1. A creation was answered before the drives had noted its last transaction, since nothing can cancel one. But a copy of etcd from its middle could then be confirmed. While the
   volume's groups were stalled, `volume list` lacked a volume that had been created, and `volume show` denied it.
2. A drain, a maintenance, a scrub, a pause of the balancer and a forced detach succeed even if no group can save them. A rebuild of the map then forgets them. The promises allow
   that only if the command says so (Q17), and it said nothing.

**The fix.** A creation now waits like every other change to a volume. `status` has a note while something is in effect but cannot be saved, and those commands repeat it.

**The cost.** A creation waits for one more barrier on half of the drives, which a batch shares. Those commands ask for `status` once.

**Tests.** `old_maps::no_copy_from_the_middle_of_a_creation_that_succeeded_is_confirmed`, with the planted bug `creation-is-answered-unnoted`, and
`map_rebuild::an_order_that_a_rebuild_could_forget_says_so` on real processes.
