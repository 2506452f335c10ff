# Erasing waits until every rebuild would find the delete

**The problem.** A delete takes effect in etcd before it is saved, because full groups may be unable to save anything until it has made room. Groups began to erase as soon as a quorum of drives had noted the map's version.
That stopped an old etcd from being confirmed, but told a rebuild nothing. So a rebuild that missed the first erasure listed a volume of which a part gave errors. A second rebuild then took the gap for proof, and deleted the volume under its guest.
A [second etcd](bugs/embargo-is-evaded.md) showed it first. By reading, one is enough: a primary erases its own copy, and then goes dark together with etcd.

| Option | Result |
|---|---|
| Finish the delete when a primary reports the gap | Built first. It is safe only if nobody has used the volume since, which took a mark in each record, and left two known issues. |
| Make a volume wait after a rebuild until its groups have been asked | Not built. The drive with the gap can return at any later time. |
| Erase only once the delete's entry is saved | Tried earlier. A cluster whose groups are all too full to serve could never free room. |
| Have a copy that erases early leave no gap | Not built. Its sync would have to skip the volume, and fetch it after all if the delete were undone. |
| **Erase once it is saved, or else once it is posted on a read quorum of drives** | Chosen. Every rebuild reads a read quorum, and any two of those meet. |

The mark, the primary's report and the job that finished such deletes are gone.

**Details that mattered.**
- Only a delete that a read quorum has already noted is posted. Otherwise a restored etcd could go on with the volume at lower revisions, while one drive kept the list.
- The list is a record of the map. As a list that each manager worked out for itself, one manager's orders would have undone another's.
- A list can reach only a drive that the rebuild misses. Nothing has been erased then, and the volume lives on. Its later entries are newer than the list, which is how the next rebuild knows to ignore that.
- A first version held eight deletes. Eight empty volumes would then have kept out the large one that frees the room. It now holds 64.

**The cost.** Erasing begins one catalog write later. If no group can save the delete, it begins about a second later. A 65th such delete frees nothing until one of the others is saved.

**Tests.** `whenever_etcd_is_lost_during_a_delete…` and the two after it in `reconciliations.rs`, and `a_drive_keeps_the_newest_posted_deletes…` on real shards. They catch five planted bugs.

## Read by a separate model run

It found no way for a rebuild to delete a volume that has been used since, or to list one that is half erased. It ran no new test.

One doubt is left. The list takes up to eight rows of a drive's metadata, out of the 32 that fences leave spare. A drive with none left cannot keep it, and then notes no version.
If most drives were so, no delete could free a row. Writing the rows at a drive's first start would rule that out. [Rows are now kept for them](bugs/no-row-for-posted-deletes.md).
