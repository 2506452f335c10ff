# A destination that starts before its source is refused

Promise O4. It came with [the fix for a stale source](stale-source-takes-the-volume-back.md). It is [fixed for the command in our guide](#the-fix-for-a-port-in-the-command-line).
**It is still open for `-incoming defer`** and the like, where no fix is possible, and `known_bug_a_destination_that_starts_before_its_source_is_refused` shows that.

**How it shows.** A QEMU is started with `-incoming`. Its source opens the disk only afterwards, writes, and migrates. The guest then gets `EIO`.

**Why requests alone cannot mend it.** Take two stories.

| | The destination opens the disk, and then | Its first write must |
|---|---|---|
| 1 | another QEMU opens it and writes, and the guest **arrives from that one** | succeed |
| 2 | the guest **arrives**, from a saved state or an earlier source, and stays idle. Another QEMU opens the disk and writes | fail, since its memory of the disk is stale |

They differ only in when the guest arrives, and QEMU sends an NBD server nothing at that moment. So every gateway and manager can get the same requests,
from the same command lines, in the same order. The lane's tests show this: the one above and `a_guest_that_has_only_read_is_refused_once_a_later_one_has_written`
give the lane the same inputs, and demand opposite answers. One of the two must lose. An error in story 1 costs a restart, and a success in story 2 can ruin a file system.

We checked the premise with QEMU 10.0 behind a proxy that counted what it sent. It sent nothing between its start and four seconds after the guest's arrival, with `tcp:` or `defer`,
running or paused. Waiting does not help either: in both stories the other QEMU may then stay idle for ever, or end. And with `-incoming defer` the two stories have the same command
lines, addresses and operator's commands, so nothing that those carry can tell them apart.

**What we looked at.** None of these was built, since each falls to a counter-example.

| Option | Why not |
|---|---|
| Date a destination from its first request | QEMU reads the first sector as it starts, long before the guest arrives. And a guest need not touch a disk after arriving. |
| The first guest of an attachment overtakes nobody, since there was no earlier source | A guest that is restored from a file needs no source, so this admits story 2. |
| Date it from the start of its vhost-user rings, or from a read by a second, dummy disk | Both come when the guest first runs. It can arrive paused, before the other QEMU writes. |
| Date it when its gateway next hears from the managers, to cover the lag | A gateway that is cut off could hear only after story 2 has run its course. |
| Put the order in the [full name](../../docs/design/gateway.md#full-names) | The name is fixed when the destination starts, before anybody knows which story this is. |

**Why it cannot be refused beforehand.** The stories are the same up to the write, so whatever is refused earlier is refused in both.

| Refuse | What else that refuses |
|---|---|
| A destination that finds no source | Every guest that is restored from a file. And the stories remain if both QEMUs are destinations, and an earlier source is running. |
| Any QEMU that opens the disk while a destination has yet to write | The source of story 1, which is just as rightful. Also the next migration of a guest that has only read, until its last source has quit, and every boot while a destination's host is dead. |

The second would at least fail when a QEMU starts, and not later. But it would fail operators who have started everything in the right order, to spare those who have not.

A full fix needs QEMU's monitor. That would let the gateway run any command as QEMU's user, and libvirt, which keeps it, always starts the source first anyway.

## The fix for a port in the command line

With `-incoming tcp:HOST:PORT` the stories do differ in something that any user can see. QEMU listens on that port until the guest has arrived, and no longer. So when a gateway
hears of a writer that would overtake a destination, it looks at `/proc/PID/net/tcp`. If the port is listened on, and has no connection, the destination remembers nothing of the disk, and
takes that writer's date.

The kernel does not say whose the listener is, which is why we first rejected this. The gateway therefore believes it only if it belongs to the destination's user, and no other process has
an `-incoming` that could have led to that port. In any doubt the destination is refused, as before. A process that is seen to be in another network namespace casts no doubt: the independent check's `listening-destination` failed while other QEMUs ran beside it. The gateway would be misled if some other program of that user took the port over.

Two destinations can wait for the same source, and the guest can pass through both. With one date, neither would overtake the other. So one that has waited takes the present date when it writes.

**A reviewing model** broke the first version, in which it only counted as one later, with a test. A destination that starts just after the source has the source's date too, and so its write did not overtake
one that had waited. Nor was it overtaken itself, if it had a later date. Either way a stale guest could write. A destination that shares its source's date now counts as one later when it writes
(`destination-ties-with-its-source`). The reviewing model also saw that a proxy on the same port at another address passed for QEMU, so the address must now match, and be a number.

The destination is still refused if its gateway hears of the writer only after the migration has begun, as when it was down or cut off, or in the instant before QEMU listens.

**Tests.** `migration::a_destination_may_start_before_its_source` moves a guest through three real QEMUs that were started in reverse order, and then continues the middle one.
`identity::a_destination_that_is_seen_to_wait…` catches `waiting-destination-overtaken` and `waiting-destinations-tie`, and `a_destination_that_has_waited_is_overtaken…` catches `waits-for-ever`.

**The cost.** One more flag in a guest's note. A lane reads the list of sockets and of processes once for each destination that it would otherwise refuse.

## The argument, checked again

Since [a like argument turned out to be wrong](stale-source-outranks-its-destination.md), we played stories 1 and 2 with QEMU 10.0 and `-incoming defer`, behind a proxy that recorded all that each
process sent. The two records were the same, byte for byte and in the same order. So were the command lines, and no `holdfast` command is run at the moment of arrival. Promise O4 wants one answer and
O2 the other, so with the command lines that we document, no gateway can keep both. It refuses.

A guest would have to be started with a further channel that speaks at its arrival, such as a monitor or `dbus-vmstate`. That would be a new feature, and no help to a guest without it.

## A destination that has the volume before its guest

A review found this by reading. A guest migrates from A to C, and does not write. Its next destination, B, is started before the volume has followed it. B can then be given the volume: at once if it
is on A's host, or else when A ends and B's gateway asks first. If the guest now writes at C, the volume goes there, and B counts as a source that has been superseded. The guest gets `EIO` when it arrives.

It is the same doubt. B might have had a running guest of its own all along, as when one saved state is restored twice, and C's write would then have made that one stale. Neither story has B send anything until its
write. We could let the order in which B and C started decide, as it does between two visitors. That would admit the stale guest, so we keep the error. To avoid it, end a source before you start the next destination,
as libvirt does. That does not help if C's gateway restarts while it is taking the volume, as a testing model showed with real QEMUs in 8 runs of 8. `known_bug_a_destination_that_has_the_volume_before_its_guest_is_refused` shows it.

**An attempt that failed.** We built that all the same. A destination that lost the volume without having written became an arrival again, and was judged by its date. The known bug's test then passed, and three others failed, each with a stale
guest let in. One of them is new: in `a_destination_that_has_had_the_volume_is_refused…` the guest has gone on from C to B and stays idle, and an operator continues C, which writes. B and C send the same requests in the same order as in the bug, since C's
guest may flush at any time. So B's gateway cannot serve the one and refuse the other.

B's port does not tell them apart either, since it has a connection while the migration runs. We did not build the rule that a destination which still listens is not given the volume. It would spare only a write that comes before the migration begins.

## A second way in, which is mended

**How it showed.** In seed 322 of `lostmap`, and in 1 of 1,676 of `migrations`, a destination was refused although it started just after its source.

**The cause.** Each guest was dated by the last change that its own gateway had heard of. Both times the visitor had just reported that an earlier guest was gone. The owner
heard of that change, the source opened the disk, and the destination opened it a fraction of a millisecond before the visitor heard. So it looked the older.

**The fix.** The order of guests rests on two kinds of change: an invitation, and a visitor's report of a new guest. Changes that only tidy up come unasked, even after
`holdfast volume uri` has waited for the visitor to catch up, and say nothing about that order. They no longer move the **date** by which guests are ordered.

**What failed.** We first had the simulated operator invite again, and withdrew that, because it only stepped round the bug. Dating the destination anew when its gateway hears of
the change comes too late, since the owner has refused its first read by then.

**What is left.** A change that does move the date can still be on its way, such as an invitation to a third host. So get the destination's address after its source has started.
To close that, the visitor would have to hold back each destination's handshake until the owner had told it the date.

**Tests.** `visits::an_invitation_or_a_new_guest_moves_the_date_on` catches `tidying-up-moves-the-date`, and
`identity::a_destination_is_not_overtaken_because_its_gateway_missed_some_tidying_up` catches `guest-dated-by-the-serial`.

**The cost.** One more number in each volume's record and grant.

**Review.** A reviewing model read this fix, and found no stale guest that now ties with a later writer. The failing seed of `migrations` passes, and no seed of 1,850 failed in this way.
