# A write that was given up left its half in a snapshot

Promise S1. This ends the known issues `a_write_that_is_given_up` and `a_handover_waits_for_space`.

**How they showed.** A full drive refused half of a vhost-user write, and a snapshot was taken.

1. The guest died, and its successor read the refused bytes. The gateway gave the write up, and the snapshot became ready with half of it.
2. The guest migrated instead. The handover waited until the drive had space.

Four more ways to give such a write up came to light: an unforced detach, a visitor's read, another client's write while the guest still held its pin, and, found by a reviewing model,
another client's write with the very same bytes, which passed for the guest's resend and then failed.

**The cause.** [The earlier fix](restart-forgets-a-write-that-waits-for-space.md) had only two ways to end a half-done write: wait for space, or abandon it. The first
half cannot be taken back, so abandoning always tears the snapshot.

**The fix.** The write is never abandoned, unless its own client is told that it has failed. Whatever needs it out of the way waits, and the gateway **insists** on the rest.
It sends each missing piece as usual, so that the primary merges a patch. If the piece is refused, it sends the whole blocks again as a resend, which may use the volume's share of the drive's reserve.
`Volume::submit` asserts that no client's request starts over a half-done write.

Only a client that waits for space can now resume a staged write. Over NBD a resend is a request like any other: it waits until the staged write is whole, and so has nothing left to decide.
That removes every exception from the rule that [followers of a refused write are refused](write-overtakes-a-refused-one.md), and the rule that spared a paused guest's write.
If such a resend gets `ENOSPC`, the staged write may still be under way. Nobody can tell, since every read of its bytes waits.

A staged write is also checked when it is read back. Damage to the shared memory under a running gateway used to be written to the disk, and now fails the volume.

**A first version** let a read pass while somebody held the write's pin, as reads always had. The independent check's `half-refused-and-given-up` then saw a block change under the next guest.
The answer to the gateway's own try carries a pin too, for just long enough. A guest that has died unnoticed would do the same, so now every read waits.

**What we decided against.**

| Option | Why not |
|---|---|
| Insist at the first refusal | Every large write to a full drive would spend the reserve, and the guest could not be paused or told. |
| Answer the read from the staged copy | The reader would see data that the host's death could take back. |
| Finish the write in the snapshot's layer only | The old blocks would first have to be copied above it, which takes the same space. |

**What is left.** If the volume's share of the reserve is spent too, the read or the handover waits for space, as it would for any resend. Other requests go on, so a guest can trim.
A write that *fails* over NBD may still be in a snapshot in part, just as it is in the volume.

**Tests.** In `whole_writes.rs`, the two known bugs' tests now pass as they were: `a_successors_read_leaves_no_half...` and `a_handover_does_not_wait_for_space...`. The last eleven there are new. The planted bugs are
`half-done-write-passed`, `refused-rest-not-insisted-on`, `lookalike-passes-for-a-resend`, `released-with-a-write-half-done`, `finished-write-done-again` and `damaged-staged-write-sent`. Five older ones went with the code that they were in.
Three tests expected the write to be given up, and now expect it to be finished first: `a_write_that_is_half_done_changes_nothing...`, `nobody_else_makes...` and `the_rest_of_a_write_is_not_hidden_by_another_clients_patch`.

**The cost.** No format changes. Such a write can spend reserve that the same volume's acknowledged writes might need later, and they would then wait. A request for its bytes waits for two round trips and a flush.

**Review.** A reviewing model ran 20,000 random histories of a vhost-user guest beside an NBD tool, with full drives, no reserve, power cuts and restarts. Every request was answered, and nothing panicked.
The changed tests were judged as strict as before, or stricter. The reviewing model also showed that a write could take effect twice: the gateway finished it for a tool, the tool overwrote it, and the guest then sent its rest.
A rest that comes with a pin is now answered without being written again. Our first version knew it by its bytes, and the reviewing model showed that a neighbour's failure made it forget. It now goes by the pin. A later reviewing model read that against rests of several parts, reused addresses and the gateway's own tries, and found nothing.

A guest that has lost its pin sends the whole write again, and that still lands after the tool's, as any resend beside a second writer always could. The write is unanswered until then, so no promise is broken.
We did not try to recognise it by its bytes. A guest that had been reset could send the same bytes as a new write, and to skip that would lose it.

**Two tests with real processes** in `vhost_user::` used a read to see that a write was half done, and so waited for ever. They now find the one half on the drives, and not the other, twice
in a row. What they then demand is unchanged.
Since the gateway now finishes a write whose pin is lost, the planted bug `vhost-drops-its-pin` switches that guard off too.
