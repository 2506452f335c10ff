# One table of requests, and what a lane spends in an overload

## The problem

A review of the design found a plain write checked for overlaps in three maps of its lane, and then in its volume and its stream. In a fourfold overload a lane carried 56% of its best.
And two ordinary kinds of traffic went badly: a file that is copied beside a database, and misaligned writes in order.

## What was built

- **One table for each volume** (`lane/table.rs`) has its parked requests, open writes and open reads. An aligned write takes one search there, and skips the checks for staged writes.
- **Turns.** A lane takes 16 of a volume's requests in a turn while a neighbour is making light ones, and otherwise 256. It used to take 128 from each *connection*.
- **Patches that continue each other are joined** while they wait (`stream/joins.rs`).
- **Appends that are four times as long as a recent log's have a flow of their own.**
- **Two searches were cut.** A volume that only commits remembers 16 earlier writes, and not 272, when it looks for a log. A dispatch passes over refused pieces in a tighter loop.

## Instructions

These are for one request or commit inside the lane, counted by callgrind in the tests' town, with its checksums and its simulated shared memory. The town takes all that its guests offer, and gives no stints.

| | Before | [Shared word](one-check-for-many-volumes.md) and the table | And the searches, and the plain write's path |
|---|--:|--:|--:|
| A lone commit | 21,300 | 21,100 | 20,300 |
| Writes at depth 128 | 24,300 | 23,300 | 22,900 |
| Reads at depth 128 | 14,100 | 14,200 | 14,200 |
| 48 volumes commit at depth 16 | 32,700 | 24,500 | 23,500 |
| At depth 128 | 45,500 | 39,200 | 32,000 |

**We guessed wrong that the maps were the cost.** They were a few hundred instructions. The overload's cost was elsewhere: every reply made a waiting flush look at all its volume's streams, the search for a log
was 15% of the whole, and dispatching was 12%. So the stream's own order was left where it is, and a piece still has its fields for patches and clones.

Writes and reads kept separate indexes within the table. Reads may overlap each other, so in one index a tenant could make each search walk all its open requests.

## Traffic

Real processes on four busy cores. Each script ran once, and gives the median of three rounds.

| | Before | After |
|---|--:|--:|
| Commit p99 beside a file that is written in order; beside the same writes with gaps, ms | 61; 10.8 | 19; 9.8 |
| 4 KiB writes a second from sector 63, at depth 16: in order; at random | 1,018; 3,272 | 7,559; 4,516 |

For the file, we weighed calling no write an append whose predecessor is unanswered. That misses a copy at depth 1.
For the patches, we weighed filling one's padding from the write before it. If that write then found no room, its bytes would land after it had failed. Joined patches succeed or fail together, and a lost block parts them again.

## What is left

- A commit in a deep overload still costs 1.6 times a lone one, where it cost 2.1. The rest is in dispatching and the scheduler's lines. We tried reading less far ahead for a volume that only commits.
  That did nothing while it was a link's gate that held the volume back, and was taken out.
- Neither the load that is carried in an overload nor the neighbours' p99 beside a deep volume was timed, for want of quiet cores. The turns are shown only by a test that counts.
- Misaligned writes of 64 KiB join only three at a time.
