# An overwrite could not pass a lost block

A separate model run that tested backups found this. Each try failed at that block, and left a mixture.

- **Cause.** It reads the volume to compare, and took any error as fatal.
- **Fix.** A piece that gives `EIO` counts as different.
- **Test.** `an_overwrite_replaces_a_block_that_cannot_be_read`.
- **Cost.** Up to 8 MiB are written for one lost block.
