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

## Not built

- **Encryption in place.** rustls 0.23's unbuffered interface [still copies each record](runtime-of-a-commit.md#tried-and-not-kept), and we write no record layer.
- **Idle parts that rest,** which a trial put at 3%, and **long writes as runs.** Both are changes to the store.
