# Unaligned writes are merged at the primary

## The problem

In one real guest's trace, 99.9% of writes were not aligned to 4 KiB, as happens when a partition begins at sector 63. The gateway cut such
a write into a partial block, some whole blocks and another partial block. It read each partial block from the primary, merged it, and wrote it
back. So a commit took two round trips where an aligned one takes one, and two batches on each drive. 8 KiB commits shifted by 512 bytes
ran at about 0.6 of the aligned rate.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Cache more blocks in the gateway | It already keeps the last block that it merged, which serves a log. Random writes over a large volume would miss any cache. |
| Store partial blocks, and merge them when they are read or folded | This alone would spare the drive's read. But every block of the index would become a chain, with several versions and checksums, and catch-up, repair, scrub and layer merges would all have to follow it. |
| Let every copy merge for itself | Three reads in place of one, and a copy that is catching up has nothing to merge with. |
| Merge at the primary, and retain and replay the partial write | It breaks promise 2. Let write A cover a block's sectors 0 and 1, and a later write B its sectors 1 and 2. Both become durable, but the gateway has not heard so, and replays A. If its host dies before it replays B, the block holds half of B for good. |
| **Merge at the primary, and send the gateway the old blocks at the same time** | Chosen. The gateway makes the same merge while the copies are writing, so it retains and replays whole blocks as before. |

## How it works

[The protocol](../crates/core/replica/README.md#unaligned-writes) has the steps. The primary reads the ends with the code that serves guests' reads,
so leases, repairs, snapshots and accepted losses needed nothing new. Both sides call one function, `Padding::merge`, so no message has to say
whether the merge worked. An unaligned write of up to 64 KiB is now one operation and not three.

## What it costs

- The old blocks still cross the network, though nobody waits for them.
- The stream's later writes wait for the primary's read, where they used to overtake it. Reads for several such writes run side by side.
- A primary now computes checksums, which only gateways did before. It verifies the old blocks and the new data first.
- The first unaligned write over a clone's parent still takes three round trips, because only the gateway can read the parent.
- A gateway used to fail a partial write after eight damaged answers to its read. The primary may now have carried it out by then, so it is
  sent again for as long as it takes, like any other write.

[Release 1's figures](release-1-speed.md#a-lone-commit-and-unaligned-ones) has the results.
