# An unreadable catalog was passed over

**Found.** A separate model run that tested outside services and devices found it. With one bad block of inodes, `verify` succeeded, and `restore` gave the backup before.

**Cause.** The library's listing of a folder leaves out whatever fails `lstat`.

**Fix.** Folders are listed by names alone, and the next revision is asked for by name. `EIO`, `EBADMSG` and `EUCLEAN` count as damage. See [Not believing a store](../not-believing-a-store.md).

**Test.** `a_catalog_that_cannot_be_examined_is_not_passed_over`, `a_file_that_gives_an_io_error_is_damage` and `each_call_of_a_restore_fails_in_turn`.

**Cost.** Two more requests for each reading of a catalog. Speed was not measured.
