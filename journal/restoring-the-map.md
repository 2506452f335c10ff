# Restoring the map

Backups of the map have since been removed: see [drives-describe-themselves.md](drives-describe-themselves.md).

## The problem

An old map is worse than none. Servers already refused one in which a group's config had fallen, but most changes touch no group.
After a snapshot, saved writes go to a layer that the old map does not read. Only gateways and managers knew the map's revision,
and only in memory, so after a site's power cut nothing would have noticed.

## Options, on paper

| | |
|---|---|
| Make an old backup safe, by surveying the drives | Groups can be rebuilt from their copies' epochs. Volumes cannot: drives do not know a volume's name, its size, or whether a new layer came from a snapshot or a rollback. A wrong guess is wrong data. |
| Keep the whole map on the drives | It is a second consensus store, which the design set out not to write. |
| **Refuse an old backup, and make current ones cheap** | Chosen |

Each drive journals the newest revision that it has been told of, so the evidence survives any cut. Managers hold the map in memory
and serve its changes without etcd, so `map backup --follow` stays ahead of the drives, and a manager that outlives etcd is itself a
backup.

The price is that a backup which missed one change is useless, however small the change. We would rather add the survey later than
guess now. It is the right next step if that refusal is ever met in earnest.

## Details that were not obvious

- A new etcd counts from 1, and 3.4 cannot be told otherwise. Gateways obey only higher revisions. So the restore leaves a base in
  etcd, which the runtime adds to every revision; the core never knows.
- A fleet's map takes hundreds of transactions. A manager that acted on half of it could take a missing volume's id for deleted.
  The first transaction makes one record unreadable, and the last mends it.
- An etcd whose keys were deleted has a *higher* revision than any backup. So a map with no groups counts as revision 0.
