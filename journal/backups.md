# Backups that leave the cluster

An operator could only export whole images, or write an NBD client of their own. [The format](../docs/design/backups.md) is what was built.

## Choices

| Option | Why not |
|---|---|
| Fixed chunks named by their hash | A database changes scattered 4 KiB blocks. A chunk of 1 MiB would move up to 256 times what changed, and chunks of 4 KiB need a hash index as large as the volume is long. Not built. |
| A whole map of the disk in each backup | Each increment would grow with the volume. Not built. |
| Chains that end only at the next full backup | Pruning would free nothing until then. Not built. |
| Lock files for `prune` | A lock goes stale by the clock, and a paused process then loses data. One catalog, changed by conditional creates, needs neither. |
| zstd (004f230f) | It worked, but `zstd-sys` carries BSD-2-Clause, which `deny.toml` does not list. LZ4 replaced it. Their ratios were not compared. |
| `age` | Increments, resuming and pruning all read indexes, so public keys would gain nothing. `ring` was already in the build. |
| Managers that copy the data | They would need S3 keys in the map, and would carry bulk data. The schedule is in the map, and `backup run` has no state. |

## Figures

`scripts/bench-backups --gib 1`, three rounds, at 9f40808f. The cluster and the command shared four cores of a machine whose load average was above 80,
with everything in memory. Only the last row is free of that noise.

| | Median (range) | Beside |
|---|--:|--:|
| Backup of 1 GiB; encrypted | 2.2 s (2.1–2.3); 2.3 s | `nbdcopy` to a file: 3.0 s (1.7–3.4) |
| Restore; encrypted | 4.3 s (4.1–4.3); 4.1 s | `nbdcopy` from a file: 3.0 s (2.0–3.4) |
| Increment of 40 MiB in a volume of 500 GiB | 24 s (23–28) | In one of 1 GiB: 0.6 s |
| Other volumes' commit p99, beside backups without a pause | 38 ms (30–42) | Alone: 14 ms (9–15) |
| Stored, over what changed, for random blocks that do not compress | 1.005 | |

So two targets were missed in this run. Block status answered for 32 MiB at a time, so finding the changes took time by the volume's size.
And commits slowed 2.7 times, against 1.5, although here the backup also took their cores.

## An attempt to break it

Two losses were found by reading, and then seen on a cluster.

- **A namesake pruned a volume's backups.** After `db` was deleted and made anew, one backup of the empty disk and `prune --keep-daily 7` removed the only
  copy of the data. A second cluster in the same place would have done likewise. Retention now counts by cluster and volume id. Refusing the namesake's backup was
  rejected, since a restored volume is one. The price is that an earlier volume's last backups stay until somebody removes them.
- **A sweep deleted another place.** With backups in both `B` and `B/db`, pruning `db` in the first erased the volume `data` in the second.

Nothing else gave way. 290 restores matched a model after random writes, trims, resizes, rollbacks, clones under the old name, flattenings, undeletes and
prunes. So did 24 rounds of rival backups, prunes and restores under random kills, with snapshots deleted beneath them. All of that used folders.

## A second look

`scripts/check-s3` passed against MinIO, also with PostgreSQL running in a guest. A restore now resumes, and a backup can go through a pipe.

One more round of `scripts/bench-backups --gib 1`, again on four cores under a load average of about 60, showed no gain. A restore took 4.0 s beside `nbdcopy`'s 2.8 s.
About 0.5 s of that is fixed: it is what an empty volume's restore takes. The increment in 500 GiB still took 22 s, against 0.8 s in 1 GiB, and its cause has not been traced.
Commit p99 was 33 ms beside backups and 24 ms alone, which shows only that the machine was busy.

839fccb1 lets an experiment choose a backup's request size and window, to see whether a smaller one spares commits. Its run on a quiet machine gave no figure:
the time limits were too short, and the script prints only at its end. So that question is open.
