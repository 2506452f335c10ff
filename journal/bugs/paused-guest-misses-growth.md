# A guest that grew while paused, and then migrated, never saw its new size

Promise G16. A separate model run that tested guests found it, with a real QEMU.

**The cause.** The gateway took the size that QEMU had read for one that the guest knew. A destination's QEMU reads it before it has a guest, so nothing was announced.

**The fix.** A size counts as told only if QEMU read it while the rings ran. It costs one more interrupt when a guest boots or arrives.

**The test** is `a_guest_that_grew_while_paused_sees_that_after_a_migration`.
