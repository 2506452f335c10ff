# Snapshots in pages, and a map that nothing outgrows

## The problem

A volume's record in etcd held all of its snapshots, and was written again in full for every change: three times or more for each new
snapshot, as it was taken, vacated and sealed. Two failures followed, both seen on real processes.

- etcd keeps every value until it is compacted, and we compacted by the number of revisions. Rotating the snapshots of one volume that
  had 999 grew etcd to 2.3 GiB, although the map itself was tiny.
- Managers read the map in pages of 16,384 keys, and accepted no message over 256 MiB. With 17,000 volumes of 300 snapshots, one page
  was larger than that. Running managers never noticed, because they only follow changes. After a power cut none could start.

## A key for each snapshot, or pages

Both make a snapshot's cost independent of the others. We built both, and ran `holdfast large-map` with 40,000 volumes of 100 snapshots.
The machine was shared and very busy (32 cores, load average 30 to 75), so the times are rough. The sizes are not affected by that.

| | A key for each | Pages of 32 |
|---|--:|--:|
| Keys | 4,040,000 | 200,000 |
| Writing them all to etcd | 296 s | 21 to 23 s |
| After a cut: the first manager is ready | 168 s | |
| After a cut: all three are | **228 s** | **8 to 13 s** |
| etcd's database | 609 MiB | 334 MiB |
| An etcd member's peak memory | 2.7 to 3.4 GiB | 1.2 GiB |
| A manager's peak memory | 1.3 GiB | 0.8 to 1.0 GiB |
| Written to etcd when a snapshot changes | About 60 bytes and the head | Up to 2 KB and the head |

The loser is the commit "Try a key in etcd for each snapshot, to measure it against pages" (`6a4a1b6`), and "Go back to pages of 32
snapshots" (`812fd08`) removed it. We did not profile it. We believe that it is slow because etcd rebuilds its index of keys in memory at
each start, and walks all the remaining keys for every page that is read. It also could not delete a volume of 1,000 snapshots in one
transaction, which etcd limits to 128 keys, so its run had no such volume.

We did not try other sizes of page. Below 16, a volume's pages might not fit in one transaction. Far above 32, each change writes more
and little is gained, since the values already outweigh the keys.

We thought first of giving each page a fixed range of layers, which needs no splitting or joining. But a usual schedule keeps one
snapshot a day out of 24, so most old pages would hold one or two, and we would be back at a key for each. Pages therefore split and
join as the leaves of a B-tree do.

Only `manager/src/mirror/layout.rs` knows of pages. Every decision still sees a whole volume and returns a whole volume, and the
difference is worked out afterwards. That costs a copy of the volume's snapshots for each change, and keeps the rules in one piece.

## What else grew

Moving the snapshots out was not enough.

- **The occupied layers** are about as many as the snapshots, and thinning leaves no runs among them. But they are nearly always the
  layers that follow a snapshot, so the head stores only where they differ from that.
- **A snapshot listed its clones**, which for a popular image may be every volume. The clones already name their parents, so managers
  now keep an index instead. A new clone still rewrites its parent's head unchanged, so that a rival delete fails its compare.
- **Finding the next merge** compared every layer with every snapshot, and listing volumes did that for each. It is now one sweep.
- **Each rollback left a gap** in the set of layers that every read names, and it stayed for ever. Gaps whose layers have been dropped
  are now closed, once there are more than 16.
- **A lane's grants** are one message, and each export named every other snapshot of its volume. We considered sending the list in
  parts, but that only moves the limit to the connection's buffer. Instead the exports share a fixed room, and a gateway is given only
  as many volumes as fit. Sending only what has changed would be better, and is not built.

[Another entry](runs-at-scale.md#what-bounds-each-size) lists every bound.

## etcd's history

etcd can compact by age or by revisions, and neither bounds bytes. Managers see every change anyway, so each counts the bytes, and after
every 32 MiB has etcd forget what came before the previous 32. Managers need not agree, since compacting twice is harmless. etcd also
keeps its log until its next snapshot, so it now takes one every 10,000 changes instead of every 100,000.

A full etcd refuses every change, failovers included. So managers stop the map from growing at three quarters of the quota.

## Wrong guesses

- Pages that are small enough would not have sufficed. A manager gave up on a load after 400 ms, doubling to at most 30 s, and began
  again from the first key. A load now reports its progress, and is given up only when that stops.
- Managers first asked each other how they were over a connection that was kept open. It went on showing the old credential after a
  rotation, and the test of rotation under load found the refusals in the audit log.

## Waiting for the control plane

The upgrade guide restarted each manager and etcd member in turn, with `holdfast wait healthy` between them. That command looks only at
the copies of the data, so the guide would stop a second member while the first was still down. We considered making it wait for the
managers and members too. But scripts use it to wait for a rebuild after a rack is lost, and a rack may hold a manager and a member that
are not coming back. So it keeps its meaning and prints a warning, and the guide uses `holdfast wait control-plane`.
