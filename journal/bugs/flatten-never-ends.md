# One lost block kept a flattening from ending, and nothing could call it off

Reproduction: `flatten-never-ends`.

**How it showed.** A block of an image's snapshot was bad on all three drives. `volume flatten` waited for ever and said nothing, even though
the clone had overwritten that block. So the snapshot could never be deleted.

**The cause.** The gateway could not tell a block that may yet be repaired from one that no drive has, and waited for both.

**The fix.** The parent's primary says which it is, in its [attestation](flattening-host-changes-snapshots.md), by the rule that merges use: every
member is counted, and no drive is left to ask. The clone then gets a marker of loss, which `status` names like any lost block and a write cures.
A flattening starts over when its gateway restarts, so a marker never replaces a block that an earlier try has copied.

`volume flatten --cancel` calls a flattening off.
`status` names a flattening or a merge that cannot go on, with its cause: no gateway, a group that does not serve, a witness, a damaged block
that an absent drive may have, or a want of room.

**The review** asked about a host that keeps an attestation of a loss, and uses it after the block has come back. It comes back only if a drive that an
operator has given up returns, or if one that failed to read it later succeeds. The clone then has the error that an honest flattening would have
copied at that moment, and never other data.

**Tests.** In `corruption::`, with real processes: `a_lost_block_of_a_parent…` catches the planted bug `flatten-waits-for-lost-block`,
`a_flattening_waits_for_the_drive…` catches `flatten-gives-up-too-soon`, and `status_names_a_merge…` is for the merge. `flattening::a_marker_of_loss…`
catches `marker-replaces-copied-block`. The simulator no longer excuses a flattening that does not end.

**The cost.** A flattening that was called off gave no room back, which has [since been fixed](cancelled-flattening-keeps-its-room.md).

**The original script** said kept, and so did `flatten-takes-guests-room`, in one run each.
