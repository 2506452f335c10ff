# Cheaper bytes

## The problem

A server's profile is flat, and two thirds of it is our own code. Copying is the largest single item, at 6%, and the allocator the next. Idle connections also kept memory that no budget counted.

## What was built

| Change | Why | What was seen |
|---|---|---|
| A thread keeps up to 64 freed buffers of one block, and a buffer is filled in one copy | A commit needs three on each drive, and aligned allocation is slow. | A trial of the same design took 4% off the CPU at 5,000 commits a second, and nothing at 20,000. |
| A thread's TLS connections share one buffer to read into | Each had 128 KiB, which a burst left in memory for good, and which was cold at each use. | Not timed alone. |
| An NBD connection gives up a large write's buffer with the write | The few bytes after a write kept its whole allocation, so thirty idle volumes held 964 MiB. | `an_inbox_keeps_no_part_of_a_large_messages_buffer` |
| A transfer that is longer than its device takes goes in pieces, side by side | io_uring otherwise hands it to a worker thread. | Not timed alone. |

A lone commit now makes 8 sends, 9 drive writes and 45 allocations in the gateway and three servers, and an empty flush with a check 7, none and 12.
The kernel counts them for `commits_and_empty_flushes_keep_to_their_messages_drive_writes_and_allocations`, the allocations by probes on the allocator's entries.

## Profile-guided optimisation

`scripts/build-dist` compiles, runs `scripts/train`, and compiles again. These are on the quiet machine and with the loads of [the couriers' series](couriers.md#measured), with two shards and without link-time optimisation.
The training uses smaller loads of the same kinds. There were three plain clusters and two trained ones, since one run reached its time limit.

| | Plain | Trained |
|---|--:|--:|
| Harrowgate's load: busy cores | 7.0 to 8.4 | 5.8 to 6.6 |
| p50, µs | 477 to 575 | 423 to 483 |
| p99 | 1,711 to 3,231 | 1,567 to 1,791, and once 11,711 |
| A lone commit over vhost-user, µs | 115 to 147 | 93 to 99 |

**It is not yet the package's default.** With link-time optimisation the build had not ended after twelve minutes, so that form is untried. Managers are trained only on a small cluster, so their work for a large one may be compiled
for size. We have not explained the one p99 of 11.7 ms. `scripts/package --trained` uses it.

## Have reads fallen since release 2?

One volume's 4 KiB reads had seemed to fall from 326,000 to 181,000 a second. **We could not confirm it.** On one quiet machine, release 2 made 165,000 over vhost-user and 140,000 over NBD, in one run.
`529e93bd` made 134,000 to 160,000, and 142,000 to 152,000, in three. We did not find where the higher figure came from.

## Not built

- **Encryption in place.** rustls 0.23's unbuffered interface [still copies each record](runtime-of-a-commit.md#tried-and-not-kept), and we write no record layer.
- **Idle parts that rest,** which a trial put at 3%, and **long writes as runs.** Both are changes to the store.
