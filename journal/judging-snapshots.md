# Judging snapshots, and what that found

## The problem

A snapshot promises more than a read does. Each of its blocks may be right alone while the whole is wrong: it holds a
commit record from one group and lacks the page that was written before it in another. And a clone's data carries its
parent's name, which the checker took for another volume's data.

## How it is judged

- **As a read of the whole volume**, sent at the request and answered at the confirmation. This needs no new code, and
  lets every block choose its own instant. Rejected without trying.
- **By one instant for all blocks.** Chosen. What a sector holds allows a window of instants: from the sending of that
  write to the first answer that shows it replaced. Zeros allow one window for each zeroing. The windows of all sectors
  must meet, and when they do not, the two requests that close them are the explanation.

For clones we considered copying the parent's history. That would allow a clone any contents that the snapshot *could*
have had. Instead the operator first reads the snapshot, and the clone's history begins with one saved write for each run
of what was read. The price: a clone is never made in the first moments of its snapshot's life, or of one that cannot be
read just then.

## What it found

`holdfast simulate --profile snapshots` was the first thing to run merging and pruning under faults.

**A pruned layer came back, and with it old data** (the fifth seed tried). A copy that returns finds pruned objects by
comparing its list with its source's. The store was allowed to list too much, and did: an object that a sync had emptied
block by block stayed listed until the next checkpoint. A second copy, synced from the first in that moment, saw the name
on both sides and kept its own real one, which covered the merged layer beneath. A saved write was undone and a snapshot
changed. Each part kept its own contract; the contracts did not meet. Lists are now exact, at no I/O, since a row already
says which blocks are present. The planted bug `emptied-object-listed` is the old behaviour.

**A flattened clone kept its parent's blocks for ever** (7 of the first 71 seeds). Its bottom layer was never merged, so
what the guest had overwritten was never freed. It now joins the others once the parents are released.

**Flattening never finished** (1 of 5,000 seeds). Only a gateway's latest start could release the parents, and a dead
process's request for a start was granted after the live one's. Our first fix had the live one ask again. Two late
messages from a dead process could still have fooled that, so the release now takes two steps and needs no latest start.

Two failures were the test's own, and it was changed:

- Storms followed each other with no calm between, and each chose a new drive to harm, until one group had lost all three.
  The promises cover one. The victim now stays the same until the calm.
- The operator repeated a delete for ever while it was rightly put off: a deleted clone could not be purged from a group
  that was waiting for that same operator to accept a loss. Only in that state does the operator now move on.

## Can it fail?

With each planted bug alone, `holdfast simulate --profile snapshots` first failed within this many seeds:

| | | | |
|---|--:|---|--:|
| `merge-drops-data` | 1 | `trim-is-no-change` (a bitmap) | 2 |
| `pruned-objects-return` | 1 | `merge-crosses-branch` | 4 |
| `shape-ignored` | 1 | `parent-deleted-under-clone` | 6 |
| `rollback-keeps-later-layers` | 1 | `flatten-covers-guest` | 11 |
| `trim-uncovers-ancestor` | 2 | `patch-ignores-parent` | 14 |
| `trim-uncovers-parent` | 2 | `seal-ignored` | 9 |

`seal-ignored` and `shape-ignored` need a gateway that has not heard the news, so two of the operator's deeds first cut
one off from the managers.

## Not covered

Snapshots on full drives, and in the `disaster` profile, where losses are accepted. On real processes the clones are all
write-through, only clones are rolled back, and no clone is cloned; the simulator does all three.
