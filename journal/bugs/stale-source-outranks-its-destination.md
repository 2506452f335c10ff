# A stale source wrote, because it had been started after its destination

Promise O5. It was a known issue, and was thought to have no fix. [A part is left](#what-is-left), and the fix caused [a lesser bug](#a-destination-that-flushes-while-it-waits), which is open.

**How it showed.** Two destinations, C and then B, are started while their source runs.

| | The guest goes | B's first write must |
|---|---|---|
| 1 | to C, writes there, and goes on to B | succeed |
| 2 | to B, writes nothing, goes on to C, and writes there. An operator then continues B, which the guest has left | fail |

B's write succeeded in both, with a stale memory of the disk in the second. C then got errors.

**The cause.** Guests are [put in order](stale-source-takes-the-volume-back.md) by when they opened the volume, and C had opened it first. We had argued that every gateway gets the same requests
in both stories, and had not measured that. Behind a recording proxy, QEMU 10.0 sent one more request in story 2: B flushed as the guest left it, although the guest was paused and had never written. Over vhost-user
the gateway makes a flush of its own when the last ring stops.

**The fix.** Left to itself, QEMU does not flush before its guest has arrived. The owner's answer to a visitor's flush now names the newest writer, and the destination's note keeps the first such answer. Any other writer overtakes it.
The flush is answered before the migration can end, so the note is there before C can write.

**What we decided against.**

| Option | Why not |
|---|---|
| Take the newest writer from the visitor's own grant | The record may not yet name a source that has only just written, and its rightful destination would be refused. |
| Let any first write overtake every destination that is open | That refuses an ordinary migration, if the guest first writes to some disk in the middle of it. |

## What is left

Over vhost-user QEMU sends nothing for a guest that is paused for all its stay, and does not wait for a gateway that is down. The two stories are then alike after all, and B succeeds in both.
`known_bug_a_source_that_was_started_after_its_destination_can_be_continued` shows that.

**No gateway can mend that.** We played both routes with QEMU 10.0, three paused QEMUs and `-incoming defer`, and recorded all that each sent to its gateway. Each sent the same ten messages as it started, byte for byte, and
nothing more while the guest came and went. The command lines, and the order of the starts and of the `holdfast` commands, were the same too. So let the guest be paused whenever it moves, and run only at C, where it writes.
Then every gateway and manager has had the same input in both stories when B is continued, and must give B the same answer. Promise O4 wants success in story 1, and O5 an error in story 2. Only QEMU's monitor knows which it is:
it called B `prelaunch` in one and `postmigrate` in the other. A port does not help either, since B has closed it by then in both, and B's gateway may have been down meanwhile.

So one story must lose. We could refuse B whenever it was started while both C and their source ran. That would fail every guest that moves on while its last source has not been ended, and would still not end the bug: if the source saves the
guest to a file and ends, and B restores it, the order of events is that of two ordinary migrations under libvirt.

**Tests.** `migration::a_source_that_was_started_after_its_destination_cannot_be_continued` plays both stories with real QEMUs. `identity::a_destination_that_has_flushed…` catches `parting-flush-ignored`.

**The cost.** One more number in a relayed question, in the answer to a flush and in a guest's note. It is part of wire protocol 16. The fix also caused the next bug.

**Review.** A reviewing model read the fix.

## A destination that flushes while it waits

Promise O4. It is fixed for a destination that [listens on its port](destination-starts-before-its-source.md#the-fix-for-a-port-in-the-command-line). For any other it is open, and
`known_bug_a_destination_that_flushes_before_its_source_writes_is_refused` shows it.

**How it showed.** In seed 8800494 of `migrations` a destination flushed while it waited, and its source then wrote for the first time. The guest got `EIO` when it arrived.
The real QEMU sent no such flush in any of our six records. Nor did one of two destinations under libvirt flush at all before its first write. The other did so 70 ms before it, which we take for its guest's.
But an operator may make a waiting QEMU flush, as by reopening its disk.

**The fix for a port.** A flush shows no arrival if the destination is still listening, with no connection, when the owner's answer comes. A parting flush comes after the port has closed, and in any doubt the flush counts.
It costs one look at the host's sockets at a destination's first flush, and at each further one while it waits. `identity::the_flush_of_a_destination_that_is_seen_to_wait…` catches `waiting-flush-counts`.

**Why it stays for `-incoming defer`,** and for a flush after the migration has begun. A opens the disk, and then B does. B flushes, A writes for the first time, and B writes.

| | B flushed because | B's write must |
|---|---|---|
| 1 | it was made to while it waited. The guest came from A afterwards. | succeed |
| 2 | the guest was leaving it for A, as in the story above | fail |

The requests are the same, in the same order, so to ignore the flush in story 1 brings back the stale write in story 2. An error costs a restart, and a stale write can ruin a file system. So we keep the fix.

| Option | Why not |
|---|---|
| Let the flush count only if some guest has written before it | In story 2 nobody need have. |
| Let it count only against a writer that was started with `-incoming` | A source keeps that option if its guest once migrated there, so the bug would stay. And a booted source that is continued after the guest has left it would no longer overtake B. |

**The simulator.** We first stopped its waiting destinations from flushing. That made a fault test less strict, and hid every other bug that such a flush might have, so they flush again.
The excuse `flushed-first` forgives only the refusal, and only if the destination sent a flush while it waited and before any write of its source had succeeded, its gateway has noted an answer, and
that source has sent a write and has a later date than the writer in that answer. The simulated destinations have no port. All data is judged as ever. It was used in 3 of 1,201 seeds, one of them 8800494, and its cap is 1%.
We also made the owner refuse every destination that had flushed, and `migrations_under_faults` failed at once.
