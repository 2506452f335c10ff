# A guest that got EIO was let in again by a live migration

Promises O2, O5 and B1. A testing model of the clients found it, with real QEMUs and no fault. [A part is left](#what-is-left).

**How it showed.** A guest that had lost its disk was migrated, as when a host is evacuated. On the next host it read a disk that had been rolled back, or overwrote what the rightful guest had saved and took the volume from it.

| Over | It had lost its disk |
|---|---|
| vhost-user | By `rollback --force`, `attach --force` or `delete --force` |
| NBD | As a source that was continued after its destination had written, or as a second guest |

**The cause.** A bar is on a process, and a destination is a new one, to which an owner always yields. Over NBD, QEMU gives a migration up if its last flush fails, but a refused guest's flushes succeeded.
Over vhost-user the gateway's own last flush did fail, but the protocol has no way to tell QEMU.

**The fix over NBD.** With [one exception](#a-guest-that-has-not-touched-its-disk), a flush fails if a read would, whether or not the guest has tried one.

- One that has been refused, or whose term is too old, fails at once.
- A second guest that has once been refused asks for the volume again when it flushes, as when it reads, since the managers may have forgotten that. Its note does not.
- A source's flush goes to the owner, and names the writer that was newest when the volume left. Its note keeps that. The owner refuses if it knows a newer one.

**The fix over vhost-user.** When a command fails because the guest has lost its disk, and that includes the last flush, the gateway writes a mark into the flags of each used ring. A driver heeds only their lowest bit.
The mark migrates with the guest's memory. A gateway that finds it when a ring starts bars that process, so a reset of the disk does not help afterwards.

**What we decided against.**

| Option | Why not |
|---|---|
| Never answer the stop of a ring | QEMU waits for that with its monitor frozen, and stops the rings also to pause or to quit. |
| Fail a flush only after a read or write has failed | A stale source that stayed idle could still migrate. |
| Mark only the ring that stops last | The destination starts the first ring first, and its write would be served. |

**Tests.** `vhost_user::a_guest_that_has_lost_its_disk…` catches `lost-disk-unmarked` and `lost-disk-mark-ignored`. `identity::a_guest_that_has_been_refused…` catches `refused-guest-flushes`, `a_second_guest_cannot_flush…` catches
`second-guest-flushes`, and `a_sources_flush_names…` catches `stale-source-flushes`.

**Two tests were changed,** because they demanded the bug: that a source can flush after its destination has written. `migration::both_ends_are_connected…` now demands that it cannot. The simulator accepts that one error from a source that
has left, and only for a flush, once some guest has sent a write since.

**The cost.** The flush with which an ordinary source quits now fails if its destination has written. It has nothing to save, and QEMU ignores the error. A guest's note can hold a term and a writer together, and an older gateway reads such a note as
having neither. A guest that forges the mark loses its own disk.

**The review.** A testing model who had not written the fix found both changes to tests justified, with two remarks. The simulator's exception bypasses the tally of `Excuse`s, and it permits the new error without requiring it.
Random migrations held, for 415 steps over NBD and 100 over vhost-user. The testing model also found the regression below, the case of the unbound driver, and [an older stall](invitation-at-the-owner.md).

## A guest that has not touched its disk

**How it showed.** The only guest booted on another host than its volume's, and was migrated before its first read, as at a boot menu. It got EIO from then on, with no fault.

**The cause.** At first we made the flush of every guest that had booted on a visitor ask for the volume. By then its own destination counted as the owner's guest, so it was refused.

**The fix.** Such a flush asks only if the guest's note records a refusal. Any other goes to the owner, as it used to. `identity::a_guest_that_has_not_touched…` catches `untouched-disk-asks`.
`a_second_guest_cannot_flush…` demanded the regression. It now has the guest read first, and then lets the managers forget the refusal and the gateway restart.

**The cost.** A second guest that has made no request can migrate, as before the first fix, and its destination can take the volume from the rightful guest. The owner cannot tell that guest from the second one's own destination.
`known_bug_a_second_guest_that_has_made_no_request_can_migrate` shows it. A note has one more flag, which an older gateway ignores.

## What is left

The news cannot travel if QEMU never gives the gateway a turn. A vhost-user guest is not marked if it is paused, or its gateway is down, from before it loses its disk until it has left. Nor is one whose driver has let go of the disk, since it has no ring
to mark: a Linux guest that unbound its driver, and bound it again after the migration, was let in in both of two tries. Nor does a mark survive a reset of the disk
at a destination that has yet to run the guest. Its next process then sends just what a rightful destination sends. To refuse every destination after a forced attach would refuse the rightful guest's migrations too.
`known_bug_a_deposed_guest_that_leaves_unseen_is_let_in_again` shows a destination that comes with no mark. A source over TCP has no note, and so its flush succeeds until one of its reads or writes has been refused.
