# Another etcd could get round a rebuild's embargo

A rebuild of the map [embargoes](rebuild-undoes-the-other-etcds-commands.md) each drive that it reads, so that what the drive has described stays true. There were three ways round that.
All need a live fork whose other managers hear of no embargo, since they refuse their map as soon as they do.

**How it showed.** By reading, and then with three real shards on simulated drives, for which the test plays both etcds' managers.

| The way round | What the rebuild then undid | The fix |
|---|---|---|
| A drive answered before its embargo was durable, lost power, and obeyed the other etcd again. | Any command. | It answers only once the embargo is durable (`replica/src/drive/embargo.rs`). |
| A primary that the rebuild could not reach saved an entry on followers that had already been read. The entry had been noted before the embargo, so it took effect. | A snapshot, and with it the layer that guests had gone on to. Or votes for drives that only the other etcd had enrolled, after which that side had a quorum without the embargoed drives. | A follower's acknowledgements carry its embargo. The primary takes it, and passes it on when it says that the entry is saved. The manager then refuses its map, and the entry takes no effect. |
| Such a primary gave an embargoed follower a new route, and the two went on without the third copy. | The failover. The rebuilt map counted the stale copy, and the two current ones ignored its routes. | An embargoed drive takes no route from a peer, unless that comes from the rebuilt map. |

**The cause.** The embargo stopped only managers' orders. But a drive's catalog and its route also change on a peer's word.

**Why that is all.** A rebuild uses three things of a drive: its routes, its catalogs and its fences. It is certain of a group only if the group cannot go on without a drive that has answered. So every later route
and every later entry must pass such a drive. A fence only follows a change that has been saved, or a delete or a forced detach. Those two take effect first, but their commands cannot say that they are saved. A delete that
fails in this way may have erased a part of its volume, which then gives errors until the delete is repeated.

**Nothing is now erased until [every rebuild would find the delete](../posting-deletes.md).** It was an open bug at first. In `known_bug_a_delete_that_fails_during_a_rebuild_erases_part_of_its_volume`, a follower describes no delete, and then takes one from a primary that the rebuild cannot reach.
Only a volume that somebody has asked to delete is harmed. We built two fixes, and undid both.

| What we built | How it failed |
|---|---|
| An embargoed follower refuses an operation that deletes a volume, which ends the epoch. | Both followers refused, but the primary had applied the delete to its own copy. The group peered, and the sync gave it to both. The test failed as before. To refuse the sync too would stop the group's other volumes, and the primary's copy would still bring the delete after the rebuild. |
| Managers order no purge until the delete's entry has been saved, which an embargo would prevent. | A volume whose groups can save nothing could no longer be deleted, and that is how a full group gets room to serve again. `a_volume_whose_groups_save_nothing_can_still_be_detached_and_purged` failed, and so did `one_gap_proves_a_delete_and_one_fence_exposes_an_old_record`. |

An exception for full groups would make the second narrow the bug, but not end it. We have not built that, nor a delete in two rounds, in which a group's copies all save the intent before any erases.

**On real processes** we tried six times to reach the third way in the old code, with three servers, and failed. Each time the embargo reached the primary first, by some other group in which its drive was a follower.
The other two ways were not tried there.

**The cost.** One byte in each acknowledgement, and wire protocol 17. The second survey waits for one barrier on each drive. A failover that is under way when it begins waits for the rebuilt map.

**Tests.** The three in `replica/tests/shard/embargoes.rs` failed before the fix. They catch the planted bugs `embargo-is-answered-before-it-is-saved`, `primary-ignores-a-followers-embargo` and `embargoed-drive-fails-over`.

**The review,** by reading, found no hole. It tried acknowledgements that cross the embargo, rebuilds that overlap or are cut off, and an embargo that arrives after the rebuilt map.
It asked about full drives: the embargo rewrites a row that a drive has had since it enrolled, which the store never refuses.
