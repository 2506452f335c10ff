# A delete that had failed took another volume with it

**How it showed.** Two servers of five were running. Two creations and a delete were ordered, and none succeeded. The site lost power, etcd was restored from before, and the other three confirmed it.
A new volume was created. When the two returned, the map was rebuilt from all drives, and that volume was gone, without a word. Nobody had overruled anything. It happened in 1 run of 3 on real
processes, since it depends on the random bits of an id. The two sides of a fork in a split network can do the same. That breaks C1 and B1.

**The cause.** A delete takes effect at once, so the groups that served erased the volume, although the drives had noted nothing. Each left a gap up to the last id that this map had given out.
The other map gave out those numbers again, and a rebuild takes any volume in a gap for deleted. It also lost the volume whose delete had failed, with whatever had been written to it or cloned from it since.

**The fix.** No group is told to erase a volume until a read quorum has noted its delete, as for every entry of a volume. And a gap stops short of other deletes, and of new ids, that have not been noted.
So all that it covers is deleted in every map that can still be confirmed.

**What was rejected,** on paper. Sending no gap while anything is unnoted, because a stream of creations would then hold up every delete.

**The cost.** While half of the votes or more are dark, a delete frees no room. Noting needs no group to serve, and no room on a drive. A delete that is made during a creation can leave one more fence,
until a later gap joins it.

**Tests.** In `forks::`, `a_delete_that_few_drives_know_of_takes_no_volume_from_the_map_that_replaces_its_own` and `a_gap_covers_no_other_delete_and_no_id_that_the_drives_have_yet_to_note`. The planted bugs are
`purge-is-sent-unnoted`, `gap-covers-an-unnoted-delete` and `gap-covers-an-unnoted-id`.

**The review,** by reading, tried restarts of managers and full drives, and found nothing.
