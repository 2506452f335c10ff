# Backups of several disks at one instant

A separate model run backed up a PostgreSQL guest's two disks two seconds apart. Its restore panicked: "could not locate a valid checkpoint record".
With joint snapshots made by hand, the loss of the site left one disk a backup ahead, and the guide's restore took each one's newest.

## Where the set is recorded

| Option | Verdict |
|---|---|
| One catalog for the set | A commit would be atomic. But a volume that joins or leaves would start a new chain, and release 3 could not read it. Not built. |
| A file for each instant, written last | It would be a second truth beside the catalogs, which prunes must keep in step. Not built. |
| Each backup names its partners | Built. An instant is whole if all catalogs list it, so a cut needs no repair. The format is unchanged. |

## How volumes are declared to belong together

| Option | Verdict |
|---|---|
| A label | A restored copy gets the labels, and so would join the set of the volumes that it was restored beside. |
| A named set | Its members could have different schedules, and names need an index and a life of their own. |
| `schedule db wal` | Built. Each record lists all the ids, written in one swap. Members are those whose lists and schedules agree, so a rename, the trash and a partial rebuild of the map need no code. |

A change that names only some members is refused. Splitting the set would bring the bug back unseen, and changing the others would surprise.
Members that share no gateway get no backup, and become overdue. Backing them up apart would look like success.

## Pruning

Keeping only the newest whole instant was the first idea. Under `--keep-daily 7`, one member's lone backup late in a day would still take that day from the set. So the rules run a second time, over whole instants only.
Two more cases came from thinking about cuts. A prune of one member could take an instant that the other was about to finish, while a prune of the other took the one before. And a member could drop a sound instant for one whose partner is damaged.

A set that is dissolved keeps its last instants until an operator forgets them. Nothing in a store says that it is over.

## Restoring

Restoring members one after another mixes instants if the command is cut, a new backup lands, and it is repeated. So none is named until all are filled, and a label pins the instant until all are named.

The guide's `jq` for a whole project also left volumes out, silently: all that had a project id if the newest backup was release 2's, and all that remained once a restored volume had been backed up again.
Sets would have made it longer still, so it became `restore --all-of`.

A separate model run then found that it exited 0 without volumes that were still in use. If a partner had been backed up without a volume, it took that volume to have left the set, and only warned.
But it may be the partner that left. After one member moved to another project, it "restored 0" of the other's project, and succeeded. It now fails for every volume that it leaves out, but for a former name.
Restoring such a volume anyway would mix instants where two of three members were backed up by hand. The cost is that a deleted member fails the command until its backups are pruned.

## The test

One writer puts number n on disk n mod 2, and waits for each answer. Two disks are of one instant only if their numbers differ by one. The test also restores each disk's newest after a cut, and sees that those differ by more.
