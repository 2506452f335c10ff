# A qcow2 file that had lost a table was imported

A separate model run that tested backups found this. The volume had zeros for all that the table covered.

- **Cause.** Leaked clusters were accepted as what a crash leaves. A lost table looks the same.
- **Fix.** Only a clean `qemu-img check` passes, and the flag `corrupt` is refused too.
- **Test.** `one_that_has_lost_a_table_or_is_flagged_as_corrupt_is_refused`.
- **Cost.** A file from a crash must first be mended, as the message says.
