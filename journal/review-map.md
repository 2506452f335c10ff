# A hostile review of the map's fixes

A model run that wrote none of them read the rebuild of the map, the catalogs, intents and noting, testimonies, the session with etcd, late calls, absorptions and the records of groups.
Each suspicion was then tried, by a scripted test or on real processes.

## What broke

| What was tried | Result |
|---|---|
| A rebuild in a stale etcd, while the other side of a live fork serves | [Commands that had succeeded were undone](bugs/rebuild-undoes-the-other-etcds-commands.md) |
| A delete that only a minority hears of, and then a restored etcd | [A new volume was lost](bugs/unnoted-delete-takes-another-volume.md) |
| A rebuild without the drives that went on in the other part of a split | [An old record was called certain](bugs/rebuild-trusts-a-drop-that-never-served.md) |
| The guide's advice for "two unrelated groups" | [Moves stood still for ever](bugs/estranged-copy-goes-unnamed.md), and the next rebuild was refused |
| The guide's advice for two histories | A gateway sent its unflushed writes of one history to the other. The guide now stops the gateways, and detaches by force |
| A manager that remembers the losing side of a fork | It asks for a rebuild that the others call needless. It now also says to restart it. This was only read |

## What held, by reading

- A manager whose watch lags behind the marker cannot act on what it commits, nor spoil the new map.
- A rebuild that finds only an earlier electorate cannot be certain of the groups that have the later one.
- Every kind of late call is either refused or finds nothing to change. A late rollback is known by its token.
- A forced detach that is not noted starts no merge, and ends no generation but its own.
- An absorption is an ordinary change of the volume, so it is saved first, and waits for a clone that is being made.
- Ids, configs and starts go on from above all that a rebuild can have missed.
