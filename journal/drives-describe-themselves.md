# The drives describe themselves

## The problem

The map lived only in etcd. The defence was `holdfast map backup --follow`, and only a backup that was exactly current could be
restored ([restoring-the-map.md](restoring-the-map.md)). Outside tests showed that this fails when it is needed: at eleven snapshots a
second, four restores in six were refused, and at 40,000 volumes of 60 snapshots no backup could be taken at all. Intact drives were then
useless. A copy that is made after the fact always has a moment in which it is behind, so no faster follower could mend that.

[docs/design/map.md](../docs/design/map.md) describes what replaced it. These are the choices behind it. Only the chosen design was built; the figures
for the others are arithmetic, not measurements.

## Keeping guests from depending on what the drives lack

| Option | |
|---|---|
| Commit to etcd, and hold back each effect until the record is saved | Every effect needs its own gate: grants, permits, seals, merges, purges and answers to commands. A lane's grants are one list, so a manager would need the *previous* record of an unsaved volume, which one that has just started does not have. Each later feature would need a gate too, and a forgotten one would show only after etcd was lost. |
| Let the gateway save the record before it uses it | A hypervisor is not trusted, and a detached volume has no gateway. |
| **Commit an intent, save, and then commit the change** | The mirror only ever shows what is saved, so there are no gates. It costs a second transaction. |

The intent holds etcd's own changes (a volume's head and one page), not the whole record, so a snapshot's cost in etcd still does not
grow with the others.

A wrong first guess was that every change could wait for its groups. The simulator's full drives showed a deadlock at once: a group
could not serve until a delete had made room, and the delete waited for the group. So deletes, and the forced detach before them, take
effect first and are saved afterwards. That is safe because a purge leaves a gap, which is itself a record of the delete.

A trap that was seen in time: a purge names the whole gap between a group's live volumes, up to the last id given out. A volume whose
creation is still an intent has an id and is not yet live, so it would have been swallowed. The planted bug `gap-takes-promised-ids`
keeps that case tested.

## Where an entry is kept

| Option | For 40,000 volumes with 100 snapshots (6 KB each) | |
|---|--:|---|
| All 16 of a volume's groups | 11.5 GB, and 48 writes a change | Waiting for all would let one stalled group block the volume. |
| A few groups set aside for the map | 0.7 GB | Losing those few loses every volume. |
| **Any 3 of the volume's groups** | 2.2 GB, and 9 writes a change | A rebuild must read all groups but two. It must hear from every group anyway, to get the group's own record. |

## How it lies on a drive

| Option | |
|---|---|
| The store's notes | They hold 96 bytes, are few, and stay in memory. Syncing them would need new messages. |
| An object for each volume | A block and two block maps make 12 KB for a 200-byte record, and a row in the directory. 40,000 volumes would fill a small cluster. |
| A log, compacted now and then | It needs a pointer to its end, and a second procedure for compaction. |
| **Fragments packed into blocks** | Each block's write is atomic, so a block can be rewritten in place as long as it keeps every fragment that is not yet superseded. There is nothing to compact. |

An entry is a volume's whole record, so one with 1,000 snapshots rewrites about 60 KB in each change. Saving only what changed would
need tombstones for deleted snapshots, and a rule for collecting them from groups that missed some changes. At 50 snapshots a second over
3,600 drives the whole records come to about 8 MB a second in all, so the simple way was kept.

## Reading it back

The rebuild could have restored the groups first, let them serve, and read the catalogs from their primaries. Peering would then choose
the right copy for free. But the operator must see what was found before anything is changed, so drives answer from their stores alone,
and the rebuild applies peering's rule for votes itself.

At first the map that was shown to the operator was the one that was written. A test that held up one rebuild while a second finished
showed what is wrong with that: the first then set its marker over a good map, and undid a change that had been made since. Now the
drives are surveyed again after the marker is set.

Without etcd one thing is harder than in peering. Two voters prove the latest *data* only if the *record* is the latest. A lone copy may
have gone on with a new member while both voters were away. Requiring every counted copy would refuse almost every rebuild of a large
fleet, which always has a few dead drives. Allowing only one absent rack would too. The evidence that is used instead is that a drive
which was away for that long has been dropped by its other groups.
