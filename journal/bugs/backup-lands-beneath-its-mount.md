# A backup succeeded with parts beneath its mount point

**Found.** A separate model run that tested outside services and devices found it. The share was remounted during a backup, which was listed and could not be restored.

**Cause.** The store resolves each path anew, and makes missing folders. The commit went by the word of each write.

**Fix.** The folder is held open and checked around each call, and a writer asks for each of its files before it commits. See [Not believing a store](../not-believing-a-store.md).

**Test.** `a_command_does_not_go_on_in_a_folder_that_has_replaced_its_own` and `each_call_of_a_first_backup_fails_in_turn`.

**Cost.** One more request for each part. A plain `umount` is refused while a command runs. Speed was not measured.
