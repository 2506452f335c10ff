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

**A write could be refused while `status` showed no full drive.** That made `space::deleting_brings_a_full_cluster_back` fail now and then. Our first
cure made `status` remember the refusal, which hid the cause. Each group holds credits for some room, and hands the unused ones back once the drive is
short. The refusal was judged with those credits taken off, and `status` after they had come back. In three runs of nine, logging both showed a drive that
refused with about 110 blocks left, and a moment later had room for a large write again. Both are now judged by the store's own free room. While
only credits are lacking, writes wait for them, for at most the time in which a silent peer is given up.

**A new member that was also a witness could fill its drive.** A blank drive is often a group's standby before it is made a member. It then began its sync
during peering, where guests usually wait for a copy and so no limit applies. It now leaves the headroom alone like any other, and stops being a witness
when it is short of room, unless a lone survivor needs it.

## Later

Two races could [give out the same room twice](bugs/rebuilds-are-given-the-same-room.md), and [sparse data took more room than was planned](bugs/sparse-copy-is-begun-for-ever.md).
