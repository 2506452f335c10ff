# A restored etcd denied a volume that had been created

**How it showed.** By reading "What is left" in [old-maps.md](../../docs/design/old-maps.md#what-is-left), which is to hold only what no design could avoid.

**The cause.** A creation was answered before the drives had noted its last transaction, since nothing can cancel one. But a copy of etcd from its middle could then be confirmed. While the
volume's groups were stalled, `volume list` lacked it, and `volume show` denied it.

**The fix.** A creation now waits like every other change to a volume.

**The cost.** One more barrier on half of the drives, which a batch of creations shares.

**Tests.** `old_maps::no_copy_from_the_middle_of_a_creation_that_succeeded_is_confirmed`, and the planted bug `creation-is-answered-unnoted`.
