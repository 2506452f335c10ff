# A destination waits if its arguments were printed just before the volume left its host

This stall ended when attachments replaced invitations. A testing model of [another fix](migration-lifts-a-bar.md) found it, with real QEMUs and no fault. It is older than that fix.

**How it shows.** An idle guest migrates from host 1 to host 2. `qemu-args` runs on host 1, for the way back, just before the volume follows the guest. A destination that is started there afterwards hangs.
`status` says that it waits for an invitation, and it starts once `qemu-args` or `volume uri` has been run there again.

**The cause.** The managers keep an owner's invitation through a handover, but those commands ask for one only if the volume is attached elsewhere (`Client::uri`). The design said that the invitation survives, and left that out.

**Why it was not fixed at first.** We had no time, and made no attempt. To invite on the owner too would change who may read and take the volume after a handover, and needs a review of its own.

**Test.** `migration::arguments_that_are_printed_on_the_holder_wait_for_the_outcome`. The command now waits until the open migration has ended, and then makes its offer.
