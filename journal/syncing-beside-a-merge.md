# Syncing beside a merge

## The problem

A sync compares the objects that have a block newer than the puller's `settled`. A merge removes objects and leaves no newer block, so
for a volume that was being merged, both copies listed every object instead. That **census** ran on every counted copy, in every new epoch,
while guests waited. And a merge waits while its group has a witness, so its fence stays marked through a rack's whole absence.

On 75f44bde, with six servers and drives in memory, a rack's cut stalled guests for 610 to 725 ms beside a merging volume of 400,000 objects,
and its return for 1,008 to 1,516 ms. Without the merge those were about 180 and 60 ms.

## The options

| Option | Outcome |
|---|---|
| Skip the census if the heads are equal | A rough trial brought the cut to 145–169 ms, and the return only to 154–477, since heads often differ. It is also unsound: [equal standings are not equal copies](modelling-the-protocol.md). A sync that was abandoned may have removed an object and left the head alone. |
| Store a tombstone for each pruned object | Not built. It would survive a restart, but needs a new kind of record in the index, room for it on a full drive, and a rule for when every copy can spare it. |
| Have the source add its pruned objects to the ordinary listing | Not built. The puller could not tell a source that has none from one that has forgotten them. |
| **Remember the latest prunes in memory, and exchange them** | Chosen. One more round trip, only in a sync that meets a merge. Nothing is stored. |

## The rule

Each copy lists every object that has come or gone without a newer block, under the version of its prune. An entry stays when its prune is
cut off, and a puller adds its source's entries to its own before it changes anything. So the list survives any number of abandoned syncs.
A repair adds its object too, since its source may be ahead by a prune.

A list answers only for versions from the point at which the copy was last made identical without one. My first thought was to take the
copy's head at its start for that. But a copy may restart in the middle of a sync, and then be chosen as the source, with an object missing
that its head says it has. Only an operation of a later epoch shows that the others have been made to match it.

## What it gained

Counted by `copy/member/prunes/tests.rs`, for 200 objects:

| The two copies | Listed before | Listed now | Compared now |
|---|--:|--:|--:|
| Have settled the same prunes | All | 0 | 0 |
| Differ by two prunes | All | 0 | 2 |
| Differ by one, and either has restarted | All | All | 1 |

In 334 seeds of the simulator's `snapshots` profile, 518 syncs were spared a census, and every run ended with identical copies.
The simulator seldom needs the lists, though. When a puller ignored its source's, the first of the suite's 600 seeds to be reported was 569. So the rules rest on the directed tests.
The stall itself has not been timed again.

## What is left

- The first epoch after a restart of a counted copy still takes a census while guests wait, as after a site's power cut. So does the next, if the
  group has numbered nothing in between. Only stored tombstones, or a merge that relabels the index and prunes nothing, would end that.
- A copy that has missed more than 1,024 prunes takes one in the background.
- The lists are exchanged only once release 4 is active.
