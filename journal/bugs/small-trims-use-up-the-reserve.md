# One guest's trims used up a full drive's reserve

Reproductions: `small-trims-use-up-the-reserve`, `guest-trims-eat-the-reserve`.

**How it showed.** On a full drive, a guest made thousands of small trims that freed nothing. After that nobody could trim, and no snapshot or
volume could be deleted.

**The cause.** Any trim of an existing object could use the reserve, and was charged to nobody. Each left a marker. Everything that makes
room needs a credit from the same reserve.

**The fix.** The reserve has [tiers](../../docs/design/protocol.md#room), and the last is only for trims that free data and for the catalog. While
room is short, the primary looks at a trim's own blocks. One with nothing to hide needs no marker, and one that hides a lower layer is charged to
its volume's share. An assertion checks that nothing takes room from a later tier. Three other ways to the same end are closed too.

- Resends of many volumes, each within its share, could together take everything.
- So could a copy that was catching up, by its pulls or by the credits that it granted.
- A large request for credits that could not be granted kept its group from asking for the one credit that a trim needs.

**What was not enough.** Charging every trim to its volume's share also refuses the trims that would make room.

**Tests.** `small_trims_on_a_full_drive_leave_room_to_trim_and_to_delete` tells the story with real processes. Tests of the primary catch the
planted bugs `any-trim-uses-the-reserve`, `full-drive-skips-a-needed-marker` and `large-request-blocks-trims`. The simulator no longer
excuses ENOSPC for a trim of whole blocks that has nothing to hide.

**The cost.** Acks say more about the reserve, in wire protocol 13. While room is short, each trim waits for two lookups in the index. Resends
have three quarters of the reserve. The smallest drives keep 72 blocks back, and not 64.

**What the review found.** Once pulls counted their markers, a marker of loss could be refused on a full drive. That ended the copy's epoch, again and
again. Such markers now come out of the store's own spares, which `a_block_that_every_source_has_lost_is_marked_even_on_a_full_drive` checks.

**What remained.** Merges could all [stop half way](merges-stop-half-way.md) on a drive whose reserve was small. A resend that held back its volume's trims was [mended later](resend-holds-back-trims.md).

**The original scripts** each said kept in 2 runs of 2.
