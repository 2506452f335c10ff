# One bad sector made a drive limp

**How it showed.** Seed 82 of `loss` was not healthy a minute after its faults. Two drives were dropped as slow again and again, and held up 0.6% to 2.8% of their writes by 32 ms or more.

**The cause.** Each had a bad sector under a block that no other copy had, so repairs and backups kept reading it. Each such read takes half a second before its error is believed. A checkpoint ends only once earlier reads have, and the next cannot begin until then. So the journal filled, and every group's writes on that drive waited.
The changes of members left a group short of a copy, so a destroyed drive could not be removed for 27 s. They also started a move away from a drive that fails to read, which such a block keeps from ending.

**The fix.** The store remembers the blocks whose errors it has believed, until they are written or read alone. While readers hold up a checkpoint and the next is due, those are tried without pauses. They must still fail ten times.

**Not tried.** Cutting every pause short would believe a fault that is about to pass. Beginning the next checkpoint without freeing blocks would cure more, but changes the rule that keeps a read from a reused block.

## A copy that is rightly kept

The fix dealt seeds with bad sectors anew, and seed 141 of `disaster` then failed with "a surplus copy is never erased". The check was wrong.
The source of a move had a group's last copy of a block under a bad sector. It was kept, [as documented](../../docs/limits.md#a-drive-fails-to-read-the-last-copy-of-a-block), and `status` said why.

The check now lets a listed copy stay only if its image, opened without the bad sectors, has a block that the group has lost and that it cannot give with them. `status` must report the failed reads.
The calm then cures the sectors, and the copy must be erased like any other. A seed that passed before runs exactly as it did.

## What is left

- The first read of a bad sector can still hold up a checkpoint for half a second. So can any read, on a drive that is slow to fail.
