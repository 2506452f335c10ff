# A repeated forced attach deposed the guest that it had kept

Found by a separate model run that tested attaches. It breaks C2, and [a fix of ours](forced-attach-still-shares-the-disk.md) caused it.

**How it showed.** A source's host died in a named migration. `attach --force` at the destination kept the guest. The same command, typed again, gave it `EIO`.

**The cause.** Without `--holder`, that command may be a repeat, or be meant to end that guest. Release 2 always guessed the first, and the fix always guessed the second.

**The fix.** It is refused, and the message gives the command for each meaning. A client's own retry is still known by its revision, and succeeds.

**The test.** `a_repeat_never_deposes_the_guest_that_force_has_promoted` replaces a test that demanded the deposing.

**The cost.** A person's repeat fails, and changes nothing.
