# Deleted volumes as gaps between ids

## The problem

A deleted volume left a fence in each of its groups for ever. It has two jobs: to refuse a gateway that has not heard of the delete,
however late it comes, and to tell a copy that was away. A drive has room for 256 Ki notes, so a fleet that makes and deletes
volumes all day would run out, at about 8,000 volumes in each group. Only the primary's room was checked. A follower that ran out
first would refuse an operation that had its number, and end one epoch after another. [The review](review.md) found this by reading.

## Options

Only the last was built. The others were rejected on paper.

| | Why not |
|---|---|
| Drop a fence after a time | A gateway or a drive can be away for longer. Nothing else that keeps data right depends on a span of hours. |
| Ask a manager about each volume without a fence | A first open would need a manager, and a copy that was away still learns nothing. |
| One watermark: every id below it is deleted | One old volume that lives on holds it back for ever. |
| A watermark, with the live volumes as exceptions | A *missing* fence then means "destroy the data". A half-finished sync or an accepted loss can make a live volume's fence go missing. |
| **Gaps** | |

Ids are given out in rising order, in the same swap that creates the volume, and a volume's groups never change. So any manager,
however stale, can say that no id between two live volumes of a group will ever be live there. Such a gap is a fact of its own that
never stops being true. Copies can take gaps from anyone in any order, join them, and never give one back. There are at most one more
than there are live volumes. The gap rides on the purge that was sent anyway, so there is no collector and no new message.

**This ties down two things.** Managers cannot reserve blocks of ids to use later, and a volume cannot gain a group.

## What it took

- The gap's note takes the place of a fence within it, so deleting a volume that a group knows needs no room.
- It is written first, and the rest is swept afterwards and again at each start. That replaced the notes for unfinished purges.
- The sweep looks for objects, not for fences. A copy that is cut off while it catches up can hold objects without their fence.
- A sync can bring a gap before the volume's last writes have arrived by the live stream, so a copy drops writes into a gap.
- A wrong gap would destroy data, so the primary does not take the manager's word alone. It stops the gap short of every other live
  fence, and those volumes go only when each is named.

For room, each ack says whether the copy takes new fences. Several groups share a drive and each acts on an ack that is already old,
so a primary numbers at most four first fences beyond it, and a drive keeps four for each group in hand. A refused volume is shown as
failed, and its gateway keeps asking. Revoking it would have been simpler, but would throw away writes retained for its other groups.

## Evidence

`holdfast simulate --profile churn` makes and deletes 15 to 40 volumes under faults, some beneath a gateway that is cut off, and
counts the notes. In three seeds of ten it then halves one drive, and attaches volumes until one is refused. The old behaviour is kept
as the planted bugs `fences-never-collected` and `only-the-primary-counts-notes`. Seeds 1000..4000 pass. One of them failed at
first, because the story took a leader's ordinary hand-back for harm; it now requires that no copy is dropped from the first filler on.
Running out of notes has not been tried on real processes.
