# A stale source wrote, because it had been started after its destination

Promise O5. It was a known issue, and was thought to have no fix.

**How it showed.** Two destinations, C and then B, are started while their source runs.

| | The guest goes | B's first write must |
|---|---|---|
| 1 | to C, writes there, and goes on to B | succeed |
| 2 | to B, writes nothing, goes on to C, and writes there. An operator then continues B, which the guest has left | fail |

B's write succeeded in both, with a stale memory of the disk in the second. C then got errors.

**The cause.** Guests are [put in order](bug-stale-source-takes-the-volume-back.md) by when they opened the volume, and C had opened it first. We had argued that every gateway gets the same requests
in both stories, and had not measured that. Behind a recording proxy, QEMU 10.0 sent one more request in story 2: B flushed as the guest left it, although the guest was paused and had never written. Over vhost-user
the gateway makes a flush of its own when the last ring stops.

**The fix.** No QEMU flushes before its guest has arrived. The owner's answer to a visitor's flush now names the newest writer, and the destination's note keeps the first such answer. Any other writer overtakes it.
The flush is answered before the migration can end, so the note is there before C can write.

**What we decided against.**

| Option | Why not |
|---|---|
| Take the newest writer from the visitor's own grant | The record may not yet name a source that has only just written, and its rightful destination would be refused. |
| Let any first write overtake every destination that is open | That refuses an ordinary migration, if the guest first writes to some disk in the middle of it. |

## What is left

Over vhost-user QEMU sends nothing for a guest that is paused for all its stay, and does not wait for a gateway that is down. The two stories are then alike after all, and B succeeds in both.
`known_bug_a_source_that_was_started_after_its_destination_can_be_continued` shows that.

We could refuse B whenever it was started while both C and their source ran. That would fail every guest that moves on while its last source has not been ended, and would still not end the bug: if the source saves the
guest to a file and ends, and B restores it, the order of events is that of two ordinary migrations under libvirt.

**What the simulator found.** In seed 8800494 of `migrations` a destination flushed while it waited, its source then wrote for the first time, and the destination was refused. The real QEMU sent no such flush in any
of our six records, so the simulated destination now only reads, as its description had always said. That changes a fault test's workload. Nor did one of two destinations under libvirt flush at all before its first write. The other did so 70 ms before it, which we take for its guest's.

**Tests.** `migration::a_source_that_was_started_after_its_destination_cannot_be_continued` plays both stories with real QEMUs. `identity::a_destination_that_has_flushed…` catches `parting-flush-ignored`.

**The cost.** One more number in a relayed question, in the answer to a flush and in a guest's note. It is part of wire protocol 16. If an operator makes a waiting QEMU flush, as by reopening its disk, and its source then
writes for the first time, the guest gets `EIO` when it arrives.

**Review.** A reviewer read the fix, and found the simulator's workload narrower by just that case, which no ordinary migration has.
