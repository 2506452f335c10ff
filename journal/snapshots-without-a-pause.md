# Snapshots without a pause

**The problem.** A snapshot must be one instant of a volume that is spread over 16 groups, and the
budget for stopping its guest was 20 ms. The plan was the usual one: hold new writes, wait until the
older ones are durable, switch layers, let go.

**What was wrong with that.** The wait is as long as the slowest group takes. That is one flush on a
good day, but the whole stall budget when a server has just died, and it spreads one group's stall to
all of the volume. No tuning could make 20 ms a promise.

**What we do.** Nothing is held. A request is given its layer when it is submitted, and keeps it
through patches, resends and a gateway's restart. The snapshot is then exactly the requests submitted
before the switch. That is a consistent cut, because a write that depends on another is submitted
after that one's answer. Overlapping requests already take effect in order of arrival whatever their
layer, so reads stay right. Only the *snapshot* waits for the old layer to drain. We never built the
pausing version, so there is no number for it.

The seal in each group is still needed. A gateway that was detached by force does not know it, and
would go on writing into the snapshot. Reads had to be refused too: after a rollback drops its layer,
such a gateway would have been shown older data.

**Measured** with `scripts/bench-snapshots`: see [docs/operating/snapshots.md](../docs/operating/snapshots.md#what-they-cost).
It loads a volume with snapshots and one without at the same time, because on a shared machine the
noise between two runs was far larger than the effect. The snapshots are taken after the fill and
under load. Filling afterwards would put every block in the top layer, and flatter the reads.
