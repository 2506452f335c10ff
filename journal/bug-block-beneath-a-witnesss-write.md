# The block beneath a witness's cut-off write died with the counted copies

**How it showed.** A witness went dark with an unsaved write, and the hypervisor died too. The group went on with another witness, and lost its counted copies before that one had widened its
delta. The old copy and the two witnesses restored the group, but the block beneath that write read as an error. That was so even if the old copy had the block intact.

**The cause.** Only a drive that held every earlier write [kept the blocks beneath](bug-block-beneath-a-cut-off-write.md) its unsettled ones. All that the earlier witness could say of such a block was that it had
a later write. The successor could not tell whether that hid a saved one, so it made a marker.

**The fix.** Every witness keeps what lies beneath once it has its delta, and a successor asks an earlier witness for its blocks as they were at the next delta's base. That is only a read.
A witness that is named again takes its cut-off writes back first, because its next delta may begin after them. [protocol.md](../docs/design/protocol.md#taking-a-write-back) has the rules.

The danger is a wrong answer. A witness lacks the writes from before its base, and the pull that later fetches them passes over any block that a new write has touched. Beneath that write
the block stays stale. So a drive makes all such writes final before it claims to hold more of the past, and while the group serves it first waits until they are settled anyway.

**Other bugs that end here.**

- A new copy kept nothing beneath the writes that were in flight as it became whole. The same wait ends that.
- The repair of an unsettled write was final. It now lies on top of that write, and both are taken back together.
- A successor kept a *marker* for a cut-off write of its own. A repair could then have fetched that write from another old copy, after a guest had read the block beneath. We found that by reading.

**What would not do.**

| Option | Why not |
|---|---|
| The successor keeps its own block where the witness has a later write | The witness may have had a saved write to that block too. |
| The earlier witness takes its writes back for the successor | Nothing shows that they were cut off. They may be saved, and the attempt may be abandoned. |
| Each entry of a tail says from which base its block is right | It changes the drive's format, and one base cannot describe a witness that has stretches. |
| `Store::settle` makes the writes over a gap final | It journals nothing if the store has settled them unasked, and a power cut would then bring them back. |

**Tests.** `testing/model/src/undo.rs` has witnesses now, and fails without either of two new rules. In `copy/member/delta/tests/cut_off_writes.rs` the earlier witness is a real member with its own store. The
known bug's test played that witness with a table of blocks, which could keep nothing, so the first test there replaces it. The simulator's plot is `earlier-witness-has-a-tail`.

| A careless version | Its planted bug |
|---|---|
| Keeps nothing on a witness, or does not ask for it | `witness-keeps-nothing-beneath`, `earlier-witness-hides-a-saved-block` |
| Leaves a cut-off write to be settled | `witness-keeps-its-cut-off-write` |
| Believes what lies over a gap, once that is filled or while it is a successor | `gap-is-filled-beneath-a-write`, `successor-believes-its-gap` |
| Does not wait | `gap-is-filled-too-soon` |
| Keeps nothing beneath a delta's blocks, or a repair | `delta-replaces-what-lies-beneath`, `repair-replaces-what-lies-beneath` |
| Keeps a cut-off write's marker | `successor-keeps-a-cut-off-marker` |

Two older tests of widening now have their writes settled first. One that gave a successor a history without its own writes, which no primary does, now gives it the right one. The plot
`only-whole-copys-tail-rots` failed in 1 seed of 20 when the seeds were dealt out anew: a witness was slow to restart and was dropped, and the other cannot prove alone that nothing was saved.
An operator may trust it in that case, and only then.

**Rerun.** On real processes the outside check's story `earlier-witness` depends on timing. With cut-off writes it gave errors in 1 run of 2 before the fix, and in 0 of 3 after it.

**The cost.** A witness's store holds overwritten blocks a moment longer. A widening or a witness's catch-up ends up to one heartbeat later. The wire protocol changed.

**The review** looked for a stale block beneath pulled blocks, stretches, repairs and abandoned attempts, and found none. It found the changed tests as strict as before. A witness that took
its writes back did not look at what it had uncovered, and so could forget a marker. It now does.

**What is left.** A history remembers where its last four epochs ended. What a witness does after more than that [has its own entry](bug-witness-misses-four-epochs.md).

## A gap that is filled while the group peers

This is still open (`known_bug_a_witness_that_fills_its_gap_while_peering…`). Nothing can be settled while a group peers. So a witness that fills its gap then makes all its unsettled writes final, even where the block beneath
is newer than its gap. If that attempt fails, such a write is cut off after all, and the counted copies are destroyed before another witness has widened its delta, that block reads as an error. It is never stale.

Waiting would stop the peering for good, and keeping every block beneath serves stale data, as `gap-is-filled-beneath-a-write` shows. A fix must read the version beneath each write, and make only those final that lie over the gap.
The store can settle only a prefix of a tail, and that was not tried.
