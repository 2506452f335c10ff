# Deleting a stale record took the disk from a running guest

**Found.** A separate model run that tested connectors found it. A migration was rolled back in an outage, which left its record in Cinder. A later one to that host succeeded. When the old record was deleted, the guest got errors.

**Cause.** Cinder names only the host and the instance, which both records share.

**Fix.** While Cinder has two records for them, a detach ends nothing.

**Test.** `test_of_two_records_of_one_attachment_only_the_last_ends_it`.

**Cost.** One read of Cinder's database for each detach. If both are deleted at the same moment, the attachment stays, and the log of the next delete says how to release it.
