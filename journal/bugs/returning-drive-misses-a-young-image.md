# A returning drive did not notice an image that was under a second old

**How it showed.** By reading, and then in a unit test. An operator trusts a survivor that is an image from a moment before the power went. Another drive
returns with the saved writes of that moment, and is overwritten in silence.

**The cause.** The drive [compared](overruled-drive-is-overwritten.md) its `settled` with the last write that the group went on with. It hears that a
write is settled only after the guest has, and saves that once a second.

**The fix.** It compares its head. Any write that the group lacks may have been saved, so the copy is left alone until an operator gives it up.

**What would not do.** Saving `settled` more often only narrows the window. To close it, every flush would need a second round of flushes. Without that, a
survivor that lost its cache and an image from a moment earlier are the same bytes, and so is the drive that returns.

**Tests.** `a_returning_drive_notices_an_image_that_is_under_a_second_old` catches the planted bug `overruled-drive-judges-by-settled`. The simulator used to
fail if any copy was left alone after `trust-survivor`. It now fails unless that copy has a write beyond the trusted drive's.

**The review** found that such a copy takes no role, so status advised `accept-loss` if the other two copies then died. It now advises `--discard-newer` first, after which the copy can succeed them.

**The cost.** False alarms. If a drive that returns after `trust-survivor` had saved a write that was still on its way to the survivor, its copy is rebuilt elsewhere,
and status names it until `accept-loss --discard-newer`. Under load that will be common. Status no longer says that those writes were saved.

**The outside check's** story `trusted-young-image` passed in 1 run of 1. Its story `trust-survivor` met the false alarms at once, and one group then stayed on two copies for a minute beside a
free drive. The placer could offer the very drive that was left alone, which has [since been fixed](trust-survivor-passes-over-a-group.md).
