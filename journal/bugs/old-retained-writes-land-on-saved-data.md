# A gateway came back after a twin, and replayed old writes

Reproduction: `old-retained-writes-land-on-saved-data`. The same fix ends `old-guest-goes-on-after-a-twin`.

**How it showed.** A gateway was killed while it retained writes. Another of the same name, with other shared memory, took its place, and
its guest overwrote those blocks and flushed. When the first came back, it replayed its writes over the saved ones. If a snapshot had been
taken in between, they met a sealed layer instead, and the volume hung. With nothing retained, its idle QEMU simply carried on.

**The cause.** Retained writes were judged by the volume's generation, and guests by their term. A twin changes neither, because to the
map it is the same gateway.

**The fix.** The map now records the gateway's **tenure**, which is the number of the start at which its shared memory last changed. Starts
never repeat, so going back to an earlier memory begins a new tenure too. Retained writes and the notes of guests carry their tenure,
and from any other they are treated as after a forced detach. Grants name the tenure as well. So a first gateway that was only cut off
gives up all its volumes when it hears from a manager. Before, it went on obeying grants beside its twin. Permits name the
tenure too, so that a twin waits out a former primary's read lease, as the owner of a new generation does.

**What we decided against.** Attaching every volume anew would have needed no new idea. But after a power cut it means a saved change for
each of 40,000 volumes before any guest boots, and it would send away a migration's destination that is waiting for its source's host.

**Tests.** In `crates/core/gateway/tests/lane/identity.rs`, the first three catch `retained-writes-cross-tenures`, `notes-cross-tenures` and
`displaced-lane-serves-on`. The manager's side is in `tests/manager/tenures.rs`, and `check_gateway` asserts that one tenure has one memory.
`in_use::a_second_gateway_of_the_same_name` now brings the first gateway back, under a real QEMU.
`after_a_failover_a_twin_waits_out_the_lease` catches `twin-skips-lease`.

**The cost.** The wire protocol is 13, the map's format 8 and the shared memory's 4. The first machine's guests get errors even if the twin's never wrote.
After a hypervisor's reboot, a group that began its epoch less than 1.5 s ago makes it wait out the rest of that time.

**The original scripts.** Each said kept in 2 runs of 2, and the first also in 1 of 1 with `SNAPSHOT=1`.
