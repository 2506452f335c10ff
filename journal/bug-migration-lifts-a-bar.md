# A guest that got EIO was let in again by a live migration

Promises O2, O5 and B1. A tester of the clients found it, with real QEMUs and no fault. [A part is left](#what-is-left).

**How it showed.** A guest that had lost its disk was migrated, as when a host is evacuated. On the next host it read a disk that had been rolled back, or overwrote what the rightful guest had saved and took the volume from it.

| Over | It had lost its disk |
|---|---|
| vhost-user | By `rollback --force`, `attach --force` or `delete --force` |
| NBD | As a source that was continued after its destination had written, or as a second guest |

**The cause.** A bar is on a process, and a destination is a new one, to which an owner always yields. Over NBD, QEMU gives a migration up if its last flush fails, but a refused guest's flushes succeeded.
Over vhost-user the gateway's own last flush did fail, but the protocol has no way to tell QEMU.

**The fix over NBD.** A flush fails if a read would, whether or not the guest has tried one.

- One that has been refused, or whose term is too old, fails at once.
- A second guest's flush asks for the volume, as its reads do, since the managers may have forgotten its refusal.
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

## What is left

The news cannot travel if QEMU never gives the gateway a turn. A vhost-user guest is not marked if it is paused, or its gateway is down, from before it loses its disk until it has left. Nor does a mark survive a reset of the disk
at a destination that has yet to run the guest. Its next process then sends just what a rightful destination sends. To refuse every destination after a forced attach would refuse the rightful guest's migrations too.
`known_bug_a_deposed_guest_that_leaves_unseen_is_let_in_again` shows it. A source over TCP has no note, and so its flush succeeds until one of its reads or writes has been refused.
