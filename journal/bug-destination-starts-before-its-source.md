# A destination that starts before its source is refused

Promise O4. **It is still open,** and `known_bug_a_destination_that_starts_before_its_source_is_refused` shows it. It came with
[the fix for a stale source](bug-stale-source-takes-the-volume-back.md).

**How it shows.** A QEMU is started with `-incoming`. Its source opens the disk only afterwards, writes, and migrates. The guest then gets `EIO`.

The simulator found a narrower way to the same state. A destination is dated by the last change that its own gateway has heard of. If its source opens the disk after
`holdfast volume uri` has returned on the destination's host, and the record changes meanwhile, a destination that starts a moment later can still look the older. There
the gateway lagged by a tenth of a millisecond. It was seed 322 of `lostmap`, which takes another course on today's code. So the simulator can still fail in this way now and then.

**Why the gateways cannot mend it.** Take two stories.

| | The destination opens the disk, and then | Its first write must |
|---|---|---|
| 1 | another QEMU opens it and writes, and the guest **arrives from that one** | succeed |
| 2 | the guest **arrives**, from a saved state or an earlier source, and stays idle. Another QEMU opens the disk and writes | fail, since its memory of the disk is stale |

They differ only in when the guest arrives, and QEMU sends an NBD server nothing at that moment. So every gateway and manager can get the same requests,
from the same command lines, in the same order. The lane's tests show this: the one above and `a_guest_that_has_only_read_is_refused_once_a_later_one_has_written`
give the lane the same inputs, and demand opposite answers. One of the two must lose. An error in story 1 costs a restart, and a success in story 2 can ruin a file system.

**What we looked at.** None of these was built, since each falls to a counter-example.

| Option | Why not |
|---|---|
| Date a destination from its first request | QEMU reads the first sector as it starts, long before the guest arrives. And a guest need not touch a disk after arriving. |
| The first guest of an attachment overtakes nobody, since there was no earlier source | A guest that is restored from a file needs no source, so this admits story 2. |
| Date it anew while it still listens for its migration | That would be sound. But the gateway's user may not see which sockets a QEMU has, and the port alone could be the next destination's. |
| Date it when its gateway next hears from the managers, to cover the lag | A gateway that is cut off could hear only after story 2 has run its course. |
| Put the order in the [full name](../docs/design/gateway.md#full-names) | The name is fixed when the destination starts, before anybody knows which story this is. |

A fix needs word from QEMU that the guest has arrived, such as an event from its monitor, which the gateway does not have. libvirt always starts the source first.

**The narrower way could be mended,** and we had no time for it. The visitor would ask the owner for the present serial when a destination connects, and hold back its
handshake until it knows. That needs a new relayed question, a note for a guest that has yet to be dated, and a hold in both frontends. Merely passing over the change that
the seed had in flight would mend that seed and little else.
