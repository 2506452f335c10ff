# A removal left another drain with nowhere to go

**How it showed.** In seed 64 of the simulator's `reshape` profile, one operator read that nothing was left on a drained drive. Before their `remove` arrived, another ended that drain, and began to drain the
only other server of the rack. The removal succeeded, and the second drain never ended. No data was at risk, and `status` named the drain.

**The cause.** A drain is refused if too few racks or too little room would stay. A removal was refused only if the drive held copies.

**The fix.** The removal of a drive that is not being drained must pass the same check. `holdfast remove` drains first, so it behaves as before.

**The test** is `an_empty_server_that_its_rack_needs_is_not_removed`, with the planted bug `needed-drive-is-removed`.

**The cost.** None.
