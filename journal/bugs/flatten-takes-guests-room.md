# A flatten that did not fit took all the room

Reproduction: `flatten-takes-guests-room`.

**How it showed.** Flattening a clone filled the drives, took whatever the operator then freed, and left other guests with ENOSPC.

**The cause.** Its copies were admitted like a guest's writes.

**The fix.** They are refused once any copy's drive lacks headroom, which is where a rebuild stops too. The gateway tries again each second,
and `status` says that flattening has paused.

**Test.** `flattening_leaves_a_drives_headroom_to_guests` catches the planted bug `flatten-takes-headroom`.

**The cost.** One more field in an ack. A clone cannot be flattened on a drive that is more than 92% full. A command that
calls a flatten off [came later](flatten-never-ends.md).

**The original script** said kept in 3 runs of 3.
