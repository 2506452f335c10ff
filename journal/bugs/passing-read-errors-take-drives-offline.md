# Read errors that passed took drives offline

Found by a separate model run that tested the store.

**How it showed.** After a restart, 0.2 s of read errors met the uncached index. All three drives stayed offline until their servers were restarted.

**The cause.** Both copies of a node failed three quick tries, which failed the store.

**The fix.** [One rule for read errors](passing-read-errors-reach-the-guest.md).

**The test.** `a_spell_of_read_errors_is_waited_out`.

**The cost.** None besides that entry's.
