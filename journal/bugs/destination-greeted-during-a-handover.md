# A destination that started during a handover was not held

Promises O2, O4 and O5. A model run found it by reading, while tracing [seed 430003824](../long-runs.md#seeds-from-410000000), and two tests then showed it.

**How it showed.** A guest migrates from A to B and writes, so B asks for the volume. Before B has taken it, the guest's next destination is started on A. That QEMU was greeted at once,
although B had [not heard of it](unheard-writer-overtakes-nobody.md). So the guest could arrive while B's writers were known neither to the managers nor to the groups. That allows three wrong answers.
The tests show the greeting. We have not played these stories to their ends with real processes.

- `volume uri` invites nobody on an owner's host, so A is left without an invitation. The guest arrives, asks for the volume, is turned down and gets `EIO`. No fault is needed.
- B's report of its writer is slow to be recorded, and B's host reboots. The guest, now on A, flushes and is told of an earlier writer. The report is then recorded, passes for a new writer's, and the guest gets `EIO`. The seed ends like this.
- B is cut off from the managers, and by mistake another guest is booted there and writes. The volume is forced to A, whose guest goes on with the changed disk.

**The cause.** Only a visitor held its destinations, and A was still the owner. An owner's new guest is usually given the volume at once, but not during a handover.

**The fix.** An owner holds a destination's handshake while a handover is pending. If that is called off, the destination is greeted. Otherwise its host is now a visitor, and holds it as any visitor does.

**Tests.** `identity::a_destination_that_starts_while…` catches the planted bug `greeted-during-a-handover`. `migration::a_destination_does_not_start_while…` uses real gateways and a real QEMU.

**The cost.** Such a destination starts later, by the rest of the handover and two changes in etcd. Unless A was invited through the API while it was the owner, the destination also waits for another `volume uri`,
as it would have if it had started a moment later. And it can no longer call one off by writing,
so if the host that asked has died, it waits for that host or for `holdfast volume dismiss`. `holdfast status` names each wait. A guest that has been given the volume is never held.

**A source that first writes after its destination has been greeted** needed no change. The owner knows by then that a visitor has a guest, so a group saves the writer's date before it takes the write,
and a restarted owner hears every group before it answers a flush. `identity::a_flush_is_told_of_a_writer…` shows that. The argument needs a group to have answered one of the source's writes.
It does not cover a source whose only writes reached no group, and whose guest migrated all the same before the streams had opened again. We have not reproduced that.

**A testing model of the fix** found no fault in 8 handovers that an invitation, a dismissal or force followed, although those runs did not isolate the new hold. By reading, it found the changed simulator as strict as before.
