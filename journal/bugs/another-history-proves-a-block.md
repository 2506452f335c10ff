# A repair took an older block from another history

**How it showed.** By reading, and then in a unit test. An operator trusts an old image that holds a write which the group had cut off, and guests read that write. A drive of the true history returns, its newer
writes are given up, and it is [taken back](discard-erases-the-last-copy.md). If the write has by then rotted on every copy, that drive supplied the block beneath. So a block that had been read went back.

**The cause.** A drive proves an older block by saying that it holds every write up to some version beyond the lost one. That is proof only if its history contains the lost write. A sync has always checked this, but a
repair can ask a drive before any sync has begun.

**The fix.** A repair sends its lineage with the question, and the drive vouches only for what the two histories share. It is the test that a sync applies.

| Option | Why not |
|---|---|
| The drive forgets its head when its writes are given up | Only a head can prove the block behind a successor's marker, so that loses blocks after an oath that was true. |
| The asker believes only a head that is in its own history | An old copy's last epoch may have been cut off whole, and it still has all that came before. |

**Tests.** `a_drive_proves_blocks_only_in_the_history_that_it_shares…` has both cases, with the old copy's own store, and catches `another-history-proves-a-block`. It has had no run on real processes.

**The cost.** The wire protocol changed.

**The review**, by reading, looked for valid proofs that are now refused, and found none. A lineage forgets a break after 24 more, and the old claim then returns, as it does for a sync.
