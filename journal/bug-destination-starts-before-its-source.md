# A destination that starts before its source is refused

Promise O4. **It is still open,** and `known_bug_a_destination_that_starts_before_its_source_is_refused` shows it. It came with
[the fix for a stale source](bug-stale-source-takes-the-volume-back.md).

**How it shows.** A QEMU is started with `-incoming`. Its source opens the disk only afterwards, writes, and migrates. The guest then gets `EIO`.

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
| Put the order in the [full name](../docs/design/gateway.md#full-names) | The name is fixed when the destination starts, before anybody knows which story this is. |

A fix needs word from QEMU that the guest has arrived, such as an event from its monitor, which the gateway does not have. libvirt always starts the source first.
