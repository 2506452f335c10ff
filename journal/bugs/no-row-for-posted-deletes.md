# Drives with no free row could take no delete

Found by reading, when [deletes were first posted](../posting-deletes.md).

**How it showed.** In a test, a drive with no free row of metadata could not keep the list of deletes. If most drives were so, no delete could free a row.

**The cause.** The drive's own rows competed with its groups'.

**The fix.** They may use the sixteenth that is kept for groups' heads. Unlike writing them at the first start, that also helps a drive that is full already.

**The test.** `posted_deletes_need_no_free_row_of_metadata`, which was an expected failure.

**The cost.** About ten fewer rows for heads.
