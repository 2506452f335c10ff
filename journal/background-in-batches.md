# Listings, not messages, were what neighbours felt

## The problem

With [gates](background-gates.md) on all background work, deleting snapshots still multiplied other volumes' p99. We guessed that the cause was one
message for each object, and meant to add a message for many.

A profile said otherwise. Encoding was a few percent of the servers' time, and the kernel 36 to 40%. The transport already puts all
that one turn says to a peer in one write, and the store all its changes in one batch. So work that begins at one instant needs no new message to share those.

Reading the merge showed two other things. It listed 512 objects at a time, past the gate, and its first pass listed the whole volume in one turn of the shard.
And it was paced only if its leading drive had guests, although it runs on three servers.

## What we built

A gate is now a plain rate, which lets work through in batches. It no longer has a window that delay steers. A merge is always paced, reads a few small objects at once, and
pays for small pages of its listing. A prune no longer builds a list of 256 absent blocks on each copy.

`scripts/bench-tails` on a quiet 32-core virtual machine, with 9 cores for catching up and 11 for the rest. Each row is one run. The first is 22107d84, and the others are 6b2f2283, which has the switches.
Each cell has how long the work took, and the other volumes' p99 in ms. Their calm p99 was 0.7 to 1.1 ms, apart from some first seconds after a cluster was filled.

| Objects, blocks in a batch; objects in a page | Catching up after 20 s | Merging 17,067 objects a drive | Deleting four snapshots |
|---|--:|--:|--:|
| Before | 3.5 s; 3.0 | 5.5 s; 12.5 | 1.3 s; 12.0 |
| 8, 16; 512, not paced | 4.0 s; 2.4 | 5.9 s; 18.3 | 1.9 s; 7.0 |
| 1, 16; 64 | 3.9 s; 1.7 | 6.7 s; 1.8 | 2.1 s; 3.4 |
| 8, 16; 64 | 3.9 s; 1.9 | 6.7 s; 2.4 | 1.4 s; 3.9 |
| 16, 32; 64 | 4.0 s; 1.8 | 6.8 s; 2.0 | 1.2 s; 5.0 |
| **4, 8; 32** | 3.8 s; 2.5 | 6.8 s; 1.9 | 1.7 s; 2.3 |

- **Paced, small pages are nearly all the gain:** from 18.3 to 2.4 ms by themselves.
- **Batches by themselves gained nothing in p99.** Smaller pieces did, where objects had many blocks.
- Batches and the cheaper prune together cut the servers' processor time during a merge from 23.8 to 18.0 s, and during a catch-up from 11.2 to 8.8 s. That is one run
  of each on busy cores, with the guests' own work included. We did not measure the two apart.
- **The rates had been met all along.** The earlier 8.2 s and 1,220 objects a second were the busy cores'. Merges are now a fifth slower than they were, at 2,500 objects a second, which is 4.5 times what peak writes make.

## Not timed on a quiet machine

Two changes followed that table. A catch-up still listed 512 objects at a time, and now lists 32. And scattered blocks of one object were charged like neighbours, so
deleting those snapshots ran at three times the rate that was meant. So **1.5 times the calm p99 has not been shown**: the last figures are 2.5 to 2.8 times.

In a profile, the longest stretches without a system call for the network were the store's checkpoints. On these 1.5 GiB drives a merge sets one off every second or two.

## Trying to break it

A separate model run found no fault. With real processes (`sparse_merges::`) it wrote and trimmed single blocks of 600 objects in four layers, the last while a server was away. It deleted each snapshot,
cut the servers' power straight afterwards, and at the end read every object with each server dark in turn. The test does not check where in a merge each cut falls.

Only read: a sync compares two pages only as far as the shorter reaches, so their sizes may differ. An erasure touches pulls and repairs as a prune did. An accepted loss is left out when an object is moved, and not when it is read ahead.
