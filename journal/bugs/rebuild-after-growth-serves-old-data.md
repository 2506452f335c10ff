# After growth, a rebuild of the map served old data

**How it showed.** Three servers were joined by three larger ones, which got all the new groups. Two old servers went dark, and a guest saved
new data on the other four. Then etcd was lost. The two started first, `map rebuild` trusted them, and the guest read its old data.

**The cause.** Drives count by their copies. The four were a write quorum among all the groups. The rebuild knew only the groups of which it
found a copy, and among those the two were a read quorum. With all three old servers it would have left out the volumes in the new groups, without a word.

**The fix** has two parts.
- Each drive stores how many groups the map has. A group below that number of which no copy is found is in doubt, unless every drive that the
  catalogs name has answered, been replaced or been removed. While one is missing, no quorum is inferred at all.
- The two servers could have gone dark just before they heard that number. So a new group first serves only once its founding has been noted, and until then a
  write quorum must be one both with the new groups and without them.

**What was rejected.** Giving each drive in the catalogs one vote, in the rebuild alone, turns the script to kept. But announcements would still count by
copies, so a few large new drives would break it again. And announcing each founding, which was built first, has the managers go through every route for each batch of groups.

**The cost.** A new group waits for one barrier, and at worst for its primary to repeat a proposal. If etcd is lost just as groups are founded, and a drive is absent, the rebuild may now
ask for that drive. The formats of the wire and of the drives' metadata rose.

**Tests.** `map_rebuild::the_old_servers_of_a_cluster_that_has_grown_cannot_rebuild_its_map` and
`announcements::new_groups_make_no_write_quorum_until_the_former_one_knows_of_them`. The planted bugs are `rebuild-overlooks-growth`, `new-groups-vote-at-once` and
`new-group-serves-unnoted`. The review found nothing here.

**What was left,** from reading. While several batches of groups were new at once, only the first and last counts were checked, and a map from between them weighed drives
in a third way. [One electorate, by identity](two-of-six-servers-stop-all-writes.md), has since replaced all weighing by copies.

**The script** was kept in 3 runs of 3.
