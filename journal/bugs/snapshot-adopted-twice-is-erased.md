# Deleting a spare record erased a snapshot that Cinder had taken over twice

Promises S3 and P7. Found by a separate model run that tested the driver's fixes. Release 2 has it too.

**How it showed.** Two `cinder snapshot-manage` of one snapshot overlapped while the managers paused, and both succeeded. Deleting either record erased the other's data.

**The cause.** The driver checks the other records, but Cinder saves a record's snapshot only after the driver has returned.

**The fix.** A snapshot is erased only with the last record that names it. That also covers pairs that exist already.

**Test.** `test_a_snapshot_that_two_records_took_over_at_once_goes_with_the_last`.

**The cost.** One more read of Cinder's database for each delete, not measured.
