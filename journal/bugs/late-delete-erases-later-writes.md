# A late delete erased later writes

Found by a separate model run that tested the commands.

**How it showed.** A purge with an id and `holdfast-seen` reached a frozen manager. The volume was attached, written, flushed and detached. The manager woke, and purged it.

**The cause.** Each request listed what it depends on. A delete listed the name and the snapshots, and a rollback the attachment.

**The fix.** The list is turned round. `mirror/harmless.rs` names the changes that a delete or a rollback may follow, and every other change of the record makes it late, those of fields yet to be added included.
Comparing the record's revision would have been simpler, but a seal or a merge rewrites it, so a delete just after a snapshot's delete would often fail.

**The cost.** A delete that races with a label, a scheduled snapshot or the end of a detach is refused, and must be repeated. Each manager copies a volume's record twice more for each change of it. Not measured.

A client that opens an attachment which is already there [needed more](late-purge-of-an-attached-volume.md).

**Tests.** `late_calls::destruction` in the manager, and the planted bug `late-destruction-overlooks-use`.
