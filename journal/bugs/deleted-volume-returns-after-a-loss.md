# After an accepted loss, a rebuild of the map brings a deleted volume back

**Fixed since,** by [reconciling the groups with the map](../reconciling-after-a-loss.md). What follows was written while it was open.

Found by a testing model of [the fix for lost fences](accept-loss-forgets-fences.md), which did not cause it. It breaks C1 and S8.

**How it showed.** A volume was deleted while one of three servers was out. The other two drives died, and `accept-loss` restarted the
groups from the third. Later etcd was lost. `map rebuild` listed the volume again, attached to its old gateway. Its reads gave errors, or
the deleted data after `--keep-old-data`. That happened in 5 runs of 5, and not in one without the loss.

**The cause.** The old copy has the volume's catalog entry and its live fence. After a loss, managers save every record of the group
again, but a finished delete has no record: only the gaps in the volume's groups remember it. If all of those go on from copies that
missed it, nothing does. The volume's space is not freed either.

**The way out.** Delete the volume again.

**The test.** `known_bug_a_rebuild_after_a_loss_brings_a_deleted_volume_back`.

## The attempt that failed

In about 80 lines, and with no change of format, managers read the catalog of each group that had been through a loss, as a rebuild does.
They purged a volume if the map had no record or intent for it, its id had been given out and was not unclaimed, and its entry's version
lay between the map's horizon and its revision. That last rule spares whatever a rebuild has missed, such as a volume on unsurveyed drives.
For old etcds it relied on the drives: one that has an entry which the map never had knows that version, and so obeys no order to purge.

That passed the test above. **But it erased a volume that had never been deleted:**

1. A volume is created. A follower stores its entry, hears of that version only from its primary, and goes down.
2. etcd is restored from before the creation. An operator runs `map confirm` while the drives that know better are dark. Further creations
   take the restored map past the volume's id and revision.
3. The follower returns, and a peer tells it of a higher version before a manager hears from it. It keeps only the highest that it has
   heard of, so it now obeys the restored map.
4. `accept-loss --keep-old-data` restarts the group from it. The managers see just what they see after a forgotten delete, and purge.

The operator has taken a risk there, but without the attempt nothing erases that volume. With it, the gap would also make a later rebuild
take the volume for deleted in all its groups. A rare loss of data is worse than a volume that must be deleted twice, so the attempt was left out.
`a_loss_under_a_restored_etcd_deletes_no_volume_that_it_lacks` fails with it, and stays for the next attempt. That test sets what the
drives know by hand; the race in step 3 has not been played on real processes.

## Rejected on paper

| | Why not |
|---|---|
| Send the group a gap for every run of unused ids | A primary stops a gap short of each live fence, [on purpose](../deleted-volumes-as-gaps.md). Each volume must be named. |
| Name every id that the map lacks | Ids have random bits, so they cannot be listed. |
| Have a rebuild leave out a volume whose entry is older than the loss | A live volume looks the same if etcd is lost before its entry has been saved again. |

A safe fix needs proof of the delete, and not just the lack of a record. The map could keep the ids of finished deletes for as long as a
copy that missed them can return. That changes its format.
