# A flush succeeded although its copies had gone

Promises B5 and G10. This also ends `empty-flush-outlives-its-drives`, and seeds 30021020190 and 30072003338.

## How it showed

1. A guest wrote, two servers of three froze, and 20 ms later the guest flushed. The flush succeeded. The documents allowed that for a second,
   but promise 5 has no such exception.
2. Every drive hung while the servers ran on. Flushes with nothing to save went on succeeding for as long as anyone tried.

No data was at risk in either: all that these flushes covered was durable.

## The cause

A flush with nothing left to wait for was [answered by the gateway alone](../doubting-a-flush.md), on a liveness proof up to 900 ms old. That proof
spoke for servers' processes and not for their drives, and a drive was found hung only by a request of its own.

## The fix

[The design](../../docs/design/gateway.md#flushes-and-promise-5) has the rule. In short, a flush needs fresh word from each group that was written
since the last flush, or from one if none was. The old test stays for the volume's other groups.

- **A check** goes to the primary after the flush has arrived, and the primary then asks every copy that writes wait for. It could not use the
  `Confirm` that renews read leases. That makes a copy save its metadata, which would have been a second write for every commit. Its acks would
  also have put off the prods by which a lost message is noticed.
- **A report of durability** is word too, so a flush that waits for its own writes sends nothing. But a paused gateway wakes to old reports and
  new flushes together, and cannot tell which came first. So a report is dated from when its write was *sent*, and counts only for a flush that
  arrived within 2 ms of that. A later flush sends a check at once, beside its wait. We thought of draining the sockets before believing any
  report. That says nothing of a report that waited at the sender, or in a paused primary, and the simulator could not have judged it.
- **An idle drive is probed** every 200 ms, and withdrawn if it has finished nothing 650 ms after the first probe. Withdrawing ends its groups'
  epochs, so it reaches the groups that a flush does not ask as well. Dating a shard's pongs by its slowest drive would have let one drive stall
  every volume that has a copy on that shard.

The checker now allows a flush 2 ms, in the simulator and with real processes alike. The two seeds were its own mistake: it took the write of one
QEMU and the flush of another, on another gateway, for one guest's. That rule now compares connections, and is needed only where a part of a volume is out.

## What the review found

- A probe that never ended could hold up a superblock's write for ever, unnoticed. That wait now counts towards a hang.
- A sector that fails slowly took all the probes, so its drive was withdrawn again and again. They are now spread over four blocks.
- A flush that another gateway relays is stamped before its socket is read, so a pause could make it seem early. It now always gets a check.

## What is left

A drive that answered reads and hung only on writes passed its probes. That has [since been fixed](idle-drive-hangs-on-writes.md), except for barriers.

## The cost

Wire protocol 14. A flush that has no write to wait for takes two round trips, gateway to primary and primary to followers. That includes most commits
on the fastest drives, whose writes are durable before the guest can flush. It costs six messages, and no work for a drive.

These are from `holdfast-lab simulate-fleet`, with 300 servers and 40,000 volumes, in messages a second for each server. Each is one run, stopped before its first cut.

| | Before | After |
|---|--:|--:|
| Idle | 354 | 353 |
| Every volume flushing, 133,000 flushes a second in all, and none writing | 1,987 | 4,651 |
| The same, with some reads and commits | 2,694 | 5,011 |

Checks came to 6.0 messages for each clean flush, and nothing else changed. The old count did not depend on how often guests flush, and the new one does.
**If every volume flushed every 5 ms, that would be 160,000 messages a second for each server**, where peak load was about 45,000. That is calculated, and
not run. Sharing would hardly lower it, because the fleet has about as many groups as volumes. Messages for one connection do share packets.
[The cost in commit p99](../cost-of-the-fixes.md) is recorded with that of the other fixes.

A drive that finishes nothing at all for 850 ms is now withdrawn, where it had 1.8 s. That includes one that is stuck behind a discard, or whose
threads are starved. An idle drive is read five times a second.

## Tests

`crates/core/gateway/tests/lane/flushing.rs`, `a_check_is_answered_by_a_round_that_began_after_it...`, the tests in `replica/src/drive/pulse.rs`, and with real
processes `flushes::the_first_flush_after_two_copies_freeze_waits` and `flushes::a_flush_waits_once_idle_drives_have_hung_for_a_second`. The planted bugs are
`clean-flush-asks-nobody`, `written-group-not-asked`, `stale-report-passes-for-fresh`, `flush-shares-an-earlier-check`, `primary-answers-checks-alone`
and `idle-drive-answered-for`. The simulator did not catch the first of those in 100 seeds, though its rule is now strict, so the scripted tests are what guard this.

Three tests demanded the old rule, and [were replaced](../review.md): that a clean flush sends no message, that idle drives are not even read, and the fleet's
count of messages. Both original scripts said kept in three runs of three. The two seeds pass, though any change reshuffles a seed, so that shows little.
