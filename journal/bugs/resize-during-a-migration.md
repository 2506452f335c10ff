# A resize during a migration left the guest with its old size

Promises O4, G8 and G16. A separate model run that tested guests found it, with a real QEMU.

**How it showed.** An NBD guest's disk was grown while it migrated, and it saved data in the new room. On the destination all requests there failed.

**The cause.** QEMU keeps the size that its disk had when it started, and only the source was told of the new one.

**The fix.** The managers refuse a resize, and the `reconnect` that follows one, while the volume has a migration's successor or its gateway reports two virtual machines.
That report is new in release 3. It may lag a resize by milliseconds, but the `reconnect` comes after the gateway has reported the new size.

**The cost.** A vhost-user guest, for which both worked, is refused too: the managers do not know a guest's protocol.

**The test** is `a_volume_does_not_grow_while_its_guest_migrates`, and the planted bug `resize-during-a-migration`.
The simulator and the migration campaign now accept this refusal. The campaign then grows the volume once the migration is over; the simulator does not check that one was open.
