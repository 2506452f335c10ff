# A guest could reach a destination that nothing could overtake

Promises O2 and O5. Two reviewing models found it by reading.

**How it showed.** A guest migrates and stays idle. By mistake another is booted on the source's host, and writes. The first must then get errors. It went on instead in two cases.

- The destination's gateway could not reach the managers when its QEMU started.
- The destination of an earlier migration, which had failed, was still running on that host.

**The cause.** A destination is [overtaken](stale-source-takes-the-volume-back.md) by a writer with a later date, and it is the visitor's `Present` that moves the date on, and makes the owner record its writers.
Nothing waited for that move, and a visitor that was present already did not make it again. So the second guest had the destination's own date.

**The fix.** A visitor says `Present` for each destination, and does not end its handshake until that is recorded. QEMU cannot take a migration before then.

**What we decided against.** To record writers for every visitor does not help, since the dates are equal. To refuse a destination that shares a writer's date would fail everybody who gets both addresses before starting the source.

That left an owner that cannot reach the managers, and a destination on a host that is not invited. [Both are fixed](unheard-writer-overtakes-nobody.md).

**Tests.** `migration::a_destination_does_not_start_until_the_managers_have_heard_of_it` uses real QEMUs over both frontends. `identity::every_destination_moves_the_date_on…` catches `destination-greeted-unannounced`
and `second-destination-undated`.

**The cost.** A destination's QEMU starts later by one change in etcd, for each of its disks. While no manager can be reached it does not start, where it used to take its guest and stall at the first write.

**Review.** A reviewing model read the fix, and found no way to break it.
