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

Of the promises that no outside check had, it covers S14, S17, K1, K5, J4 and C18, and parts of S15, S16, S18, K2, K3, K6, K7 and K12.
These still have only the suite's tests: S19, S20, K4, K8, K10, K11, J1 to J3, J5 to J7, C15 to C17, C19, and the sections U, P and M.

## Wrong guesses

- We backed up any old snapshot. One that is older than the folder's newest backup is rightly refused.
- We took "already exists" from a repeated restore to mean that it was done. Once it named `_importing.NAME`: the killed try's create had landed between the repeat's look and its own create.
  Its advice, to choose another name, is wrong there.
