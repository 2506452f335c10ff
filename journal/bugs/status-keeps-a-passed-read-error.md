# Status said to overwrite a block whose read errors had passed

**How it showed.** A testing model of the core found it. All three drives failed their reads for a moment under a reading guest. 45 s later `status` still said that the block had no good copy, and to
write it again from a backup. The block read perfectly, so that advice would have replaced good data with older data.

**The cause.** A lost block was tried again only in a new epoch, when a silent drive answered, or when another read of it failed. Nothing announces that read errors have passed.

**The fix.** A copy [now knows which blocks a drive failed to read](merge-makes-read-errors-final.md), and repeats their repair. The pause begins at 2 s and doubles up to 29 s.
Meanwhile `status` names the drives, and says to leave the data alone.

**The test.** `status_forgets_read_errors_that_have_passed`, and the planted bug `failed-read-is-never-repeated`.

**The cost.** A bad sector that holds a block's last copy is read again every half minute by each copy, and each attempt is logged. The report can outlast the errors by as long.

**A testing model of the fix** found that its advice for errors that never pass had lost [an older caution](status-confuses-layers.md): the block may be one that only a snapshot reads (`status-advises-overwriting-a-good-block`, 2 runs of 2).
Both kinds of advice now end in the same words. The test is `erasure::nobody_is_told_to_overwrite_a_block_that_cannot_be_read…`, and the planted bug is `failed-read-advice-forgets-snapshots`.
That testing model also saw `status` name all three drives of a group, and say to replace them. It now says to replace one at a time.
The drives that it names are those of the whole group, so one may have been failing to read another volume's block. That was only read, and is as it was.
