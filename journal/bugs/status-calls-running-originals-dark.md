# `status` called running servers dark

Found by a separate model run that followed the recovery guides. It breaks C10.

**How it showed.** Three originals stood aside for their duplicates. `status` named one, and told the operator to check the power of all three racks.

**The cause.** A server counted as lit only if one of its drives was not silent. A drive that cannot be opened is silent, although its server reports it.

**The fix.** A server whose report counts is lit.

**The test.** `a_server_that_can_open_no_drive_is_not_called_dark`.

**The cost.** None.
