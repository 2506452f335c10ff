# An import missed a changing source

A separate model run that tested backups found this. A mapped file, a mounted device or an NBD export gave a volume that the source had never held.

- **Cause.** Only a file's length and time were watched.
- **Fix.** Every source but a pipe is read twice. A device is read past its cache, which hides writes. A block that changes and changes back between its two readings is not seen, and that is a limit: an NBD server that has flipped a block and flipped it back sends the very bytes that an idle one does, however often it is read.
  A lease on a file, or `O_EXCL` on a device, would see only this machine's writers, and would refuse one that merely has it open.
- **Test.** `a_source_that_changes_unseen_is_refused`.
- **Cost.** A second reading. Not timed.
