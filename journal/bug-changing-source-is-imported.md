# An import missed a changing source

A separate model run that tested backups found this. A mapped file, a mounted device or an NBD export gave a volume that the source had never held.

- **Cause.** Only a file's length and time were watched.
- **Fix.** Every source but a pipe is read twice. A device is read past its cache, which hides writes. A block that changes and changes back between its two readings is still not seen.
- **Test.** `a_source_that_changes_unseen_is_refused`.
- **Cost.** A second reading. Not timed.
