# A deposed gateway wrote after an accepted loss

Suspected by a testing model who read the core, and reproduced by another. It broke O1, O2 and C8.

**How it showed.** A frozen gateway missed word of a forced detach. The volume's groups were lost, and `accept-loss` restarted them from a
copy that had missed the detach too. The gateway woke, its guest's writes succeeded, and the next owner read them where it was owed errors.

**The cause.** A permit ends only by a fence, which is data of the group and was lost with the rest. Managers tell a group of an ending once.

**The fix.** The record of a loss has the map's revision (`AcceptedLoss::permits_from`), and the group opens no stream for a permit from an
older map. A lane that reports an older list of grants is sent a new one. That renews the permits of an owner, and tells a deposed gateway
that it has none.

**What was weighed.** Managers could tell the group of every ending again, but the gateway might get there first. The group's record has no
room for each volume's generation. Permits to read snapshots are left as they were: they write nothing, and a lane may need an old one to
finish a read.

**Tests.** `a_permit_from_before_an_accepted_loss_opens_no_stream` catches the planted bug `permit-outlasts-a-loss`, and
`an_accepted_loss_ends_all_permits_and_the_owner_gets_a_new_one` catches `no-new-permit-after-a-loss`.

**The cost.** One more number in a group's record: wire protocol 18, map format 13 and the copies' metadata 9. After `accept-loss` every
lane fetches its grants once, within a second. A gateway that reaches no manager cannot use the restarted groups until it does.

**A testing model of the fix** could not break it. Deposed gateways stayed out in 6 runs of 6, and rightful guests were served in 4 of 4, with frozen managers and rebuilt maps. With `--keep-old-data`, a reader of a snapshot that had been deleted
still got that snapshot's own data, and not errors. Managers now [tell the group of that delete again](../reconciling-after-a-loss.md), and an export's permit ends with the loss too.
