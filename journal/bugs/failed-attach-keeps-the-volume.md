# An attach that Cinder saw fail landed later, and kept the volume

Promise L1. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** An attach failed during a power cut, and took effect afterwards. Cinder showed the volume as available, but no other instance could attach it.

**The cause.** The undo ended only what it could see, and a change that waits to be saved is not shown.

**The fix.** `cinder/attempts.py` notes each attach in Cinder's record before sending it, and removes the note before giving out the address. An attachment with a note has never had a guest.
So the next attach, delete, revert or unmanage ends it, as it does a failed migration's successor.
Ending every idle attachment that Cinder has no record of was not chosen: after `reset-state`, that describes a stopped guest too.

**The test.** `test_an_attach_that_failed_and_landed_later_hinders_nothing`.

**The cost.** Two reads and two writes of Cinder's database, and one more call, for each attach. It was not measured. A failed attach's note stays in the volume's `admin_metadata`.

[A later fix](timed-out-attach-keeps-the-volume.md) covers callers that give up, and a migration's late attach.
