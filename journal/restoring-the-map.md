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

## What keeping it on the drives costs

| | |
|---|---|
| A change to a volume | One more etcd transaction, one write to each of three groups, and one journal record on each drive before and after. Above 1,024 drives two thirds of them are asked. Changes that are made together share that record. |
| A delete | Also one change to the list of deletes, of up to 10 KB |
| A snapshot | Three such changes: when it is taken, when the gateway has left the old layer, and when the groups have sealed it |
| A volume's entry | About 200 bytes, and about 60 more for each snapshot. It is written whole. |
| A primary's memory | Its group's catalog, once it has been asked to save something |

With stand-ins for the drives and for etcd, one manager rebuilt the map of 300 servers, 38,400 groups and 40,000 volumes without
snapshots in 10 s, on a machine that was busy with other work. `holdfast-lab fleet` ends with a rebuild on real processes, which
[took as long](../docs/scale.md) at that size.

```
cargo test --release -p holdfast-manager --test manager -- --ignored --nocapture the_map_of_a_whole_fleet
```
