# A drive that returned after an operator's decision was overwritten in silence

It had no script. A reviewing model found it.

**How it showed.** An operator trusted a survivor that was an old image after all. The other two drives then came back, with the saved writes
and the proof that they were missing. Both were overwritten, and status said that all was well. The same followed `accept-loss`.

**The cause.** A catch-up makes a copy the same as its source, whatever it held. Nothing remembered that an operator had decided without it.

**The fix.** The decision names the absent members in the group's record, with the last write that the group goes on from. A drive that
finds itself named, and knows of later saved writes, takes no role and ignores a route that leaves it out. Managers rebuild the copy elsewhere, and
status names the drive until `accept-loss --discard-newer` gives its writes up.

**What would not do.** A primary cannot judge a joiner by its own lineage, which remembers four epochs. Keeping every absent drive as a member would
leave a cluster unhealthy after each `trust-survivor`, although those drives are nearly always dead.

**Tests.** `a_copy_with_overruled_writes_is_left_alone_until_an_operator_gives_them_up` catches the planted bug `newer-copy-is-overwritten`.
Two tests in `lost_disks.rs` tell the story with real processes, once with a sound survivor and once with an image. The simulator fails if a copy is left
alone in a group whose loss nobody accepted.

**The cost.** A cluster with no spare drive stays on two copies until the operator answers. The record, the reports and the API each gained a field.

**The review** found that the survivor's head was taken for zero if its report was of the last config, which would have raised a false alarm.

**What is left.** A false alarm is still possible if an old copy is trusted beside a witness that lost its first operation. A drive that is left alone
can be named a standby of that group, and then never answers. `trust-survivor` passes over a group whose record is changing at that moment, and must be repeated.
A drive once judged by its saved `settled`, which has [its own fix](returning-drive-misses-a-young-image.md).
Only members were named, and at most eight for each group, which has [its own fix](overruled-drive-is-forgotten.md). Nothing joins the two histories.
The standby and `trust-survivor` [have since been fixed](trust-survivor-passes-over-a-group.md).
