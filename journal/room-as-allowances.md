# Room as allowances

## The problem

A primary must know that every copy has room before it numbers a write, because a copy cannot refuse one operation and
apply the next. About 32 primaries share each drive, and asking first would add a round trip to every commit.

## Options, on paper

**Advertise free space and keep a reserve for the overshoot.** The reserve must cover every primary's window at once: 128 MiB
with 32 windows of 4 MiB, which is twice the smallest drives we test with. Queues need a separate bound.

**Allowances.** Each copy sets blocks aside for each group and reports the running total in its acks, renewing it as writes
become durable. The same number guarantees room and bounds every queue between primary and drive.

## What we chose

Allowances. A group's standing window is at most 4 MiB, and all windows together at most a sixteenth of the drive, since idle
groups sit on theirs. A write larger than the window asks for the difference, at the cost of one round trip, which only
small or nearly full drives pay.

Only a write's first sending can fail with ENOSPC. A resend may already have been acknowledged or seen, so it waits, and a
reserve of 2% is kept for it. Each progress report says how many writes have been refused, so a gateway that missed a
refusal cannot mistake the next report for success.

## What we got wrong

The reserve and the windows were first sized as shares of the drive's capacity, but charged against what the store promises
in the worst case, which is a third of the free space. So they really took up to a quarter of a drive, and the simulator's
smallest drives called themselves full with 45 of 598 blocks used (`holdfast simulate --profile full`).

An allowance was also never given back within an epoch. A group that had asked for room for one large write, and then had no
use for it, sat on a whole reserve's worth: the drive stayed full after a delete, and another group's resend waited for
ever. A primary with nothing in flight now hands its allowance back when the drive is short.
