# A hostile review of the gateway's fixes

A model run that had written none of this code asked whether a guest's disk can change other than by its writes, and whether any answer can be false.

**What was read.** All of the gateway's core but its links, routes and fair shares. In its process: the ledger, the shared memory, the look at guests' processes and ports, admission, TCP clients and the vhost-user device with its rings.
In the manager: visits, attachments, tenures, snapshots, clones and grants.

**What broke.** Each has a test that fails without its fix.

| | Kind |
|---|---|
| [A destination of an earlier visit went on](bugs/dismissed-destination-goes-on.md), in three more ways than the known one | Lost data |
| [A stale source outranked its destination](bugs/stale-source-outranks-its-destination.md). The argument that this had no fix was wrong. | Lost data |
| [A destination that the managers had not heard of could not be overtaken](bugs/destination-is-not-announced.md) | Lost data |
| [A guest that had been cut off passed for gone](bugs/cut-off-guest-passes-for-gone.md) | Lost data |
| [A refused resend left half a write in a snapshot](bugs/refused-resend-leaves-its-half.md) | Wrong answer |
| A read that the last owner had left unanswered was put behind a later write of the same bytes, once the volume had come. That broke promise G5. Such reads now go first (`handover-reorders-a-read`). | Wrong answer |
| [A volume stayed behind its guest](bugs/volume-stays-behind-its-guest.md) | Stall |

It found two more. [A writer that the managers never hear of](bugs/unheard-writer-overtakes-nobody.md) has been fixed since. The other is a known issue:
[a destination that has the volume before its guest](bugs/destination-starts-before-its-source.md#a-destination-that-has-the-volume-before-its-guest).

**What held.** These were only read, and not tried.

- A kill at any step of retaining, staging, growing the file or changing the ledger. Retained writes across tenures, handovers and forced attaches.
- The order of resends, postponed resends and insisted pieces, and the block that a stream remembers for patches.
- Fresh word for a flush, after a reopened stream, a restart or a handover.
- Bitmaps across merges, rollbacks and trims. A clone of a clone whose parent is flattened, or has its flattening called off. Trims beside a copy-up.
- The vhost-user rings' markers, and pins across a stop of the ring.

**The simulator.** Seed 8800314 of `migrations` failed, before these fixes too. A second guest won the volume, and both hosts then lost power in turn. The guest that then booted
[may be refused](bugs/visitor-stays-until-dismissed.md), since its host was not invited. But the simulator did not see that the volume had moved, because its operator had looked at it in between. It now does.
