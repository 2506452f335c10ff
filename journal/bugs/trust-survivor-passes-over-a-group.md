# `trust-survivor` passed a group over, and a left-alone drive was given a role

Both were found by a reviewing model of [the gate for erasures](returning-copies-erased-despite-lost-block.md), and had tests that were expected to fail.

## `trust-survivor` succeeded and did nothing

**How it showed.** If a stalled group's record had just changed, the command reported success, and the group stayed stalled.

**The cause.** A new config makes the survivor peer again. Until it says that it is still stalled, the group seemed to need no decision.

**The fix.** A group that neither serves nor says why not earns the answer "try again", which the command does by itself.

**Test.** `trust_survivor_does_not_pass_over_a_group_whose_record_has_just_changed` catches the planted bug `peering-group-is-passed-over`.

## A drive that was left alone became a standby

**How it showed.** A drive that keeps newer writes aside takes no role in that group. Managers still named it a standby, so the group might
find no witness. They could also choose it for a rebuild, which would never end.

**The cause.** Only members were asked whether they had been left alone.

**The fix.** `View::is_left_alone`, which the choices of standbys and of new members ask.

**Test.** `a_drive_that_is_left_alone_is_given_no_role` catches the planted bugs `left-alone-drive-stands-by` and `left-alone-drive-is-rebuilt-onto`.
The tests' model of a server now goes on reporting such a copy once the group no longer lists it, as a real one does.

**The cost** of both: none that we can measure.

**What was left.** In the fifth round of the independent check's story `trust-survivor` (seed 12110), a group stayed on two racks while `status` said that its copy is rebuilt.
Both drives of the third rack held copies that were left alone. The logs were not kept, so we only infer that both had one of this group, from different rounds. Then no drive can
take the copy, and `status` says the same because it never asks whether one can. That advice has [since been mended](rebuild-is-promised-beside-copies-left-alone.md).
