# The random tenants keep backups

Nearly every bug that release 2 had needed two features, or a feature and a fault. The independent check had a story for backups and one for imports, but its random tenants only took snapshots.
So a backup never met a staggered cut, a lost etcd or a full drive.

## The options

| | For | Against |
|---|---|---|
| Teach the two tenants the new commands | No further load | `short` uses them, and would get longer and less steady. One tenant's volume is 4 GiB, and sparse. |
| Adopt the rig that found the holes in backups | It exists. | A second judge, guest and cluster to keep, and none of the stories' faults |
| **A third tenant, the keeper** | It meets every shared story, and the same judge reads its record. | One more guest or two |

## What it does

Beside all that the others do, it backs up live volumes and snapshots, restores, prunes, exports, imports, overwrites, renames, undeletes, and runs both kinds of schedule.
It first kills a command, or gives it between 20 ms and 3 s, and then repeats it. The new story `long-outage` takes the servers, gateways, managers or etcd away for longer than a repeat's 10 s.
A backup of a live volume is judged as a snapshot, against the guest's requests. A rename or a delete is judged as a flush. A command that panics now fails any story.

Of the promises that no outside check had, [the list](../docs/promises.md) now names a story for S14 to S18, K1, K2, K5, K7, K9, K12 and J4, most of them in part.
S19, S20, the rest of K and J, C15 to C19 and the sections U, P and M still have none.

Two runs of the story `keepers`, and two random runs of seven minutes with two keepers each, found no violation. They made 52 backups and 50 restores, and repeated 128 commands.
The story notices an export that is zeroed and a prune that does nothing.

## Wrong guesses

- We backed up any old snapshot. One that is older than the folder's newest backup is rightly refused.
- We took "already exists" from a repeated restore to mean that it was done. Once it named `_importing.NAME`: the killed try's create had landed between the repeat's look and its own create.
  Its advice, to choose another name, is wrong there.
