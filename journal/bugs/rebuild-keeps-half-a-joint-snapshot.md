# A rebuilt map had part of a joint snapshot

Found by a separate model run that tested the commands.

**How it showed.** The power was cut during the command, and etcd was lost. 12 of 16 members came back, all `ready`.

**The cause.** Each volume's newest entry won by itself.

**The fix.** A volume's record lists the members of its latest joint snapshot. If another member's record is from before it, the snapshot never took effect, and the rebuild leaves it out. If that record is in doubt, the rebuild keeps the part and lists it.
A count of members would have been smaller, but cannot tell a member that was never saved from one that has been deleted.

**The cost.** Up to about 150 bytes in the record. It needs release 3. Without that, only [the repeat](joint-snapshot-succeeds-without-its-partner.md) says that a member is missing.

**The test** is `answers::a_rebuild_keeps_all_of_a_joint_snapshot_or_none`.
