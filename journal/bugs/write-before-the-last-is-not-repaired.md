# A group stalled for good beside an intact copy, and `status` advised giving the write up

Found by a separate model run, with the story `last-writes-and-their-proofs-rot`, in one of 37 cuts. A directed form then stalled in 3 runs of 3, on drives with seals. It takes a cut, harm to two drives, and a late third.

**How it showed.** A write was saved, and a second followed just before the cut. One drive lost both without a trace. On another, the first write's data rotted. The group dropped the third drive and waited for it, rightly.
But when that returned with the write intact, the group stayed stalled. `status` called the write damaged on every copy, and advised `trust-survivor`, which would have gone on from the drive that had lost it.

**The cause.** There are two records of what is settled. The store learns it from each append, and the copy's hard state follows lazily. The first write was settled in the one and not in the other.
So nothing exposed the drive that had lost it, and that drive objected to the damage in every attempt. The source's check of its own last writes does ask every drive, but it reads only what its store has not settled.

**The fix.** That check also repairs the damage that other copies' pulls have met, in up to 64 objects. It objects to none of that, so no group waits that did not before.
And a group that waits for a missing drive reads the damage again as soon as that answers, where it used to offer a survivor for up to 14 s.

| Option | Why not |
|---|---|
| Report the store's settled version in the vote | It would expose the old drive, but syncs take that version as proof of all that a copy holds. Not tried. |
| Check every write since the hard state's version | A saved write that rotted on both voters would then stall the whole group, where today one block gives errors until the third returns. |
| Repair every suspected block in the check | Guests wait for it in a failover, and a rotten drive can list 4,096 objects. |

**Our wrong guess** was that shadows had brought it in, since the story first ran on them.

**The test** is `the_write_before_the_last_is_repaired_as_soon_as_the_late_third_returns`, with the planted bug `check-ignores-damage-that-others-met`. On real processes, the directed form then passed 6 cuts of 6.

## What is left

Each attempt mends only what the last one met, so damage in many objects can take several attempts, 14 s apart. A drive that returns within half a second of an attempt's start also waits for the next.
