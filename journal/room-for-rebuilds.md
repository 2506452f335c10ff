# A rebuild leaves room for guests

## The problem

Four racks, about 80% full, and one rack stays dark. The rebuild took the other drives to 99.9%, and then every overwrite failed,
because a store never overwrites in place. Managers placed copies by counting groups and never asked whether one would fit, and a
copy that was catching up could use even the drive's reserve. Status meanwhile promised that the rest would be rebuilt.

## The decision

Either half of the cure is too little alone. If only servers stop, many copies are left half made, and they take the room without
protecting anything. If only managers plan, guests can still add data while a copy is on its way, and a returning copy is not
planned at all. So there are three limits:

| The drive is | |
|---|---|
| up to 90% full, with all that is on its way | Managers may place a whole copy there. Moves already had this limit. |
| over 92% | Its server pulls nothing that makes a copy grow. Managers start the copy elsewhere if they can. |
| over 95% | Managers erase its unfinished new copies. |

The gap between the last two keeps a copy from being erased and begun again in a loop: only guests can take a drive across it.

We considered 85% for the first, which is what guests are promised. But a fleet of 15 racks that is 80% full reaches 85.7% when it
loses one, so the fleet that we build for could not have rebuilt a rack.

Pausing helps nobody when every drive of a group is equally full, as in a cluster of three racks. It would only leave the group with
two copies. So one of the usual three copies may use the headroom if its primary's drive is as full.

## The result

The same story now ends with the drives at 802, 806 and 800 of 898 MiB. All 5,397 overwrites while the rack was dark succeeded.
Status names the three groups that cannot be rebuilt, and warns of it while the cluster is whole.

## Two later corrections

**Standbys refused to witness on a drive that was 85% full.** That is where a working fleet's drives are, so a staggered cut would have needed an operator
after all. A witness now stays until 95%. That takes nothing from guests for long, because its writes are erased once the group serves without it. The
simulator's `fullstandbys` profile fills every drive to 87% first.

**Writes were refused while up to 2% of the drive was still free.** Each group holds credits for some room, and idle groups hand theirs back only once
the drive is short. The drive said "full" in that same instant, a guest got ENOSPC, and a moment later the room was back and `status` showed nothing
wrong. That made `space::deleting_brings_a_full_cluster_back` fail now and then. Our first cure made `status` remember the refusal, which only hid the
cause. Writes now wait for those credits, for at most the time in which a silent peer is given up.

## What is left

Managers plan by blocks, but very sparse data fills a drive sooner than its blocks suggest. The server notices that and pauses.
If two drives are both in that state, a copy can be started on each in turn, at the pace of background work.
