# A volume stayed behind its guest, if the source ended while its gateway was down

Promises O4 and G11.

**How it showed.** A guest migrated, and did not write. Its source ended while that host's gateway was down. The volume then stayed there. That was not harmless: the guest's reads stalled if the old host was switched off,
and a restart of that gateway a day later ended the invitation, and gave the guest errors.

**The cause.** An owner says that it is vacant only if it has had a guest, since a source may be about to start. A gateway that started threw away the notes of guests that had ended, and so had had none.

**The fix.** Those notes are kept until the lane has its volumes. If there is no note, as after a reboot, an owner that finds a visitor with a guest waits ten minutes for a guest of its own, as it does for a TCP client.

**Tests.** `moving::a_volume_follows_its_guest_although…` catches `ended-source-goes-unseen`. `migration::a_volume_follows_an_idle_guest…` uses real QEMUs.

**The cost.** If a host reboots and leaves a destination waiting on another, a guest that is booted there over ten minutes later is refused until that destination is stopped. After a mere crash of the source that has always been so at once.

**Review.** A reviewing model read the fix, and found no way to break it.
