# Removals, moves and merges each had their own idea of which drives hold blocks

A separate model run that tested the replication core found three ways to lose the last good copy of a flushed block, each in 3 runs of 3.

| How it showed | The cause |
|---|---|
| Blocks rot on both counted copies. A plain `remove` of the witness succeeds in 4 s, and it erases them. | Drains and removals counted members and present witnesses. A relieved witness was neither, and a removed drive passes the gate. |
| [A drain's source is erased](move-erases-its-source-unverified.md) after rot on the other three. | Moves were exempt from the verification, however long they took. |
| [A merge forfeits an absent copy](merge-forfeits-the-absent-copy.md). | Merges asked whether there was a witness, and not whether a copy was out. |

**The fix.** `erasure::need` says what must happen before a group can do without a drive: nothing, a replacement, a verification, or an operator's word. Unlisting, releasing, ordering a
verification, `drain --wait`, `remove` and `scrub --wait` all go by it. That ended three more mistakes of the kind:

- A drain ended while a copy that had been let go still waited for its verification.
- A scrub did not wait for a drive that was only a witness.
- A ninth standby that was still needed was released together with the change. It is now noted as let go. No test reaches that.

A primary has no reports, so it judges merges by the record's half of the rule, `relies_on_uncounted`. The merge reads each block that it rewrites, which stands for the verification.

| Choice | Taken | Not taken, and why |
|---|---|---|
| When a former witness may go | Once three copies serve | Once its successor has widened its delta. That is sooner, but no report says so. |
| Which moves are verified | All | Only those older than ten seconds. That needs a clock in the record, and spares only tiny groups. |
| Merges while a drive that was let go is away | Go on | Wait. Every dead drive would stop merges until it was removed, although three copies serve. |
| Merges while the old copy runs, has no room to catch up, and there is no witness | Go on | Wait. The copy would wait for the merge, and the merge for the copy. |

**The cost.** Every move reads its group once more on the primary. Draining a former witness takes as long as the group's rebuild. Without a witness, deleted snapshots keep their space while a copy is out.
None was timed. No stored or sent byte changed, and `status` has a new field, `in_use`.

**What is left.** Rot on three drives during the verification itself. A former witness [now waits for one too](witness-erases-itself-unverified.md).

**Tests.** In the manager's `erasure.rs`: `a_former_witness_is_not_removed…`, `the_source_of_a_move_stays…`, `merges_wait_for_an_old_copy_without_a_witness…`, `a_drain_waits_until_a_copy_that_was_let_go…` and
`a_scrub_waits_for_a_drive_that_is_only_a_witness`. The second replaces a test which demanded that a move go unverified.
