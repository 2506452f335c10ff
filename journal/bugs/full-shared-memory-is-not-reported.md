# Status did not say that a hypervisor's shared memory was full

**How it showed.** A write of several pieces [waits until it can be staged](restart-forgets-a-write-that-waits-for-space.md). Only the gateway's log said why. If `status` noticed
the wait at all, it blamed the hypervisor's network.

**The cause.** A lane had no way to tell the managers.

**The fix.** While a write waits for that memory, its volume is reported as `ShortOfMemory`. `status` names the gateway and the volumes, and says what to enlarge. To every command the volume still counts as serving.
The wait itself stays, since without staging a snapshot could get half of the write.

**Tests.** `whole_writes::a_large_write_that_waits_for_shared_memory_is_reported` catches `full-memory-unreported`. The managers' side is `status_says_that_a_hypervisors_shared_memory_is_full`.

**The cost.** The wire protocol is 15.
