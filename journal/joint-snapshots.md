# One snapshot across several disks

One swap in etcd can give several volumes new layers, but their lanes hear of it at different times. A guest's write to the first may then miss the
snapshot, while its next write, to the second, is in it. The planted bug `joint-snapshot-left-early` is that design.

| Option | Verdict |
|---|---|
| Hold writes until a manager has heard from every lane | Guests would wait for etcd, and for a timeout if it failed. Not built. |
| Put a guest's disks on one lane | A volume's lane follows from its id, and a gateway does not know which disks belong together. Not built. |
| Go on writing into the old layer until every lane has heard | Built. Nobody waits, and writes to a pinned layer existed already. |

The last needs memory that the lanes share, so it spans only one gateway.

Surviving a restart or a migration in the middle would have needed a newly started volume to hold its writes until the others had heard. Instead, a
snapshot is ready only on its gateway's word that the meeting took place, and otherwise fails. That is a fact about one volume, so managers keep
nothing that ties the records together afterwards.

The simulator's first story missed the planted bug in 80 seeds, although many snapshots fell among the writes. It now delays the managers' news
differently for each lane.

Its check also lacked the one exception in promise S10. In one run the whole site lost power, with four acknowledged but unflushed writes still in the
hypervisor. The snapshot was taken four seconds later, and rightly lacked them. A missing write is now passed over only if it was never saved, its guest
died, and later guests read the volume and did not find it. A death alone would have been too much: half of the story's runs save no write.
