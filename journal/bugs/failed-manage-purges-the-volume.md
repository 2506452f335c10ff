# Deleting a failed `cinder manage` purged the volume

Promises P7 and B1. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** `cinder manage` of a volume with 31 labels failed, since the driver adds two. Deleting the failed record purged the volume and its snapshot, past the trash.

**The cause.** The driver renamed the volume before steps that could fail, and `delete_volume` took the name for proof that Cinder owned it. A timeout or a crash after the rename did the same.

**The fix.** `cinder/ownership.py` has the one rule. Before its first change, an adoption writes the volume's name, serial and limits into Cinder's own record. While that record
has no `launched_at`, which Cinder sets as it finishes, deleting it gives the volume back. Any other volume is erased only if it has the driver's label. Growth cannot be undone, so it comes after all that Holdfast may refuse of the name and labels.

| Proof that was considered | Why not |
|---|---|
| The label alone | The driver can succeed and Cinder then fail, or the last answer can be lost. |
| The status `error_managing_deleting` alone | A delete that fails once, or `reset-state`, replaces it. It is still heeded, for adoptions that release 2 began. |
| A third label with the old name | It would refuse volumes with 30 labels, which work today, and Cinder's finish could not clear it. |

**The same mistake elsewhere.** Reading each operation for what a failure leaves found three more. A clone's temporary snapshot stayed on its source if its delete failed, since a repeat skipped it.
A group's snapshot stayed under a name that Cinder never learned. So did the snapshot from which a group was cloned. A repeat, or the record's delete, now removes each.

**Tests.** `test_a_refused_adoption_leaves_the_volume_as_it_was` and `test_an_adoption_that_failed_under_release_2_is_not_erased`. `test_each_call_fails.py` begins an outage at each call of 21 operations, before and after it takes effect.

**The cost.** One more read of Cinder's database and one more call for each delete, not measured. A volume that somebody put under a Cinder name by hand, without the label, is refused as busy.

**What is left.** An adoption that release 2's driver completed and Cinder then failed has no mark but its status, so it is erased if that is reset first.
A rename that is still waiting to be saved when the record is deleted leaves the volume whole under its new name.
