# Read errors that passed reached the guest

Found by a separate model run that tested the store.

**How it showed.** Three drives failed every read for 0.2 s. The guest got `EIO` for blocks that were whole on all of them.

**The cause.** Each read was tried three times with no pause. Only the replay of the journal asked whether the sector or the drive was at fault.

**The fix.** Every read of a store, open or recovering, goes through `store/src/io/rereads.rs`. A failure is followed by a read of a superblock, and counts only if that succeeds. Ten such failures in a row are believed. Until then nobody hears of them.
A drive that fails its superblocks too counts as hung, so its groups go on without it, and it returns when it reads again. The recovery's own controls and counts of tries are gone.

We first used only the four superblocks as controls. The torture test then ruined all four, and the drive passed for erratic. So a recovery has a fifth control.
Pauses alone were not tried: they would only outlast spells of one length.

**The test.** `a_spell_of_read_errors_is_waited_out`, which replaces a test that expected the drive to go offline. The planted bug is `read-errors-believed`.

**The cost.** A read of a sector that is really bad takes half a second and ten tries, where it took three, before another copy is asked. That figure is the sum of the pauses, and was not timed.
A recovery has no clock, so it still believes an error that is confined to one sector after ten quick tries.
