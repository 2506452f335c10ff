# A full folder could not be pruned

**Found.** A separate model run that tested backups found it, once, with `prune --keep-none`.

**Cause.** A prune writes catalogs and packs parts before it deletes anything.

**Fix.** After `ENOSPC` or `EDQUOT` it starts again. It deletes old revisions and unneeded files first, and keeps parts whole.

**Test.** `a_store_with_no_byte_free_can_be_pruned`.

**Cost.** Until the next merge, a backup may take over twice its room. The new manifest must still fit in what was freed.
