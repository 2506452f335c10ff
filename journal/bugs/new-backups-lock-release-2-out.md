# One new backup locked release 2 out

**Found.** A separate model run that attacked the fixes of backups found it, before any release had it. After one backup by the new program, release 2 could not read any of that volume's, although the upgrade could still be undone.

**Cause.** The fixes added three fields, and so a format 2. Keeping release 2 out had seemed a gain, since it could otherwise finish a marked backup and put a hole in it.

**Fix.** There is no format 2. The marks are notes in the settings' JSON, and `gapless` is added only at the commit, so what release 2 finishes lacks it. A part is bound to its writer through its span, which only resuming reads. Neither release then resumes from the other's parts, and each restores the other's backups.

Writing format 2 only after `upgrade finish` was the other choice. Until then, every backup would have been full, and none resumed.

**Test.** `what_release_2_stored_is_pruned_but_neither_resumed_nor_built_on` checks each file's version.

**Cost.** While both releases take turns at one volume, each of the new one's backups that follows an old one's is full.
