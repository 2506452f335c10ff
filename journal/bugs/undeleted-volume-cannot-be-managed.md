# Cinder could not take over a volume that was back from the trash

Promise P7. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** `cinder manage` refused it as "already managed", by a record that had been deleted. A restored backup has the same label.

**The cause.** The driver believed the label, which outlasts its record.

**The fix.** `ownership.owner` asks Cinder whether it has a record with that volume's name.

**The test.** `test_a_label_without_its_record_does_not_bar_an_adoption`. It also checks that migrating and migrated volumes are still refused.

**The cost.** Listing manageable volumes reads Cinder's database for each labelled one. It was not measured. Two Cinders that share a project, against the guide, could now take each other's detached volumes.
