# An export succeeded with an empty image

A separate model run that tested backups found this. When a Btrfs file system filled just as a qcow2 export ended, the file read as zeros.

- **Cause.** `qemu-img convert` writes its tables as it closes the file, and exits with 0 if that fails.
- **Fix.** The file is synced, checked as an import would check it, and compared with the disk before it is named. Imports of files are compared too. Failing on any output to stderr would be cheaper, but proves nothing.
- **Test.** `a_copy_that_only_claims_success_gets_no_name`.
- **Cost.** The disk and the file are each read once more. Not timed.
