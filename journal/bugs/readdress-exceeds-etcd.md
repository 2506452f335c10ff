# A shard with many drive records could not change its address

Suspected by a testing model who read the core, and reproduced by another. It broke L1 and L12.

**How it showed.** A shard had 32 drives, each replaced once, and started at a new address. etcd refused the managers' transaction as having
too many operations, again and again. The drives stayed at "Starting", and managers kept ceasing to be ready.

**The cause.** The first drive to enrol moved all of its shard's records in one edit, those of replaced drives too.

**The fix.** They move 16 at a time. The enrolling drive's own record goes with the last of them, so its start stays new, and any manager
goes on with the work, until all have moved.

**What was weighed.** With the drive's own record first, a repeated enrolment would have to move the rest. But a late one must move nothing.

**Test.** `a_shard_with_more_drives_than_fit_a_transaction_changes_its_address` catches the planted bug `shard-moves-in-one-edit`.

**The cost.** One transaction for each 16 records. Between them routes show both addresses, but the drive has yet to be told that it may start.

**A testing model of the fix** moved a shard with 96 records in two runs, once twice over while etcd was frozen, and found no fault.
