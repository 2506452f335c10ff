# A retype cut off what a late extension had added

**Found.** A separate model run that tested connectors found it. An extension failed in a power cut, and took effect afterwards. The guest used the new room. A retype copied the old size, succeeded, and purged the source.

**Cause.** Cinder copies as much as its record says, and nothing compared that with the volume.

**Fix.** A service gets no connection to a volume that is larger than its record, and is told to repeat the extension. Guests still get one. To correct the record would have gone past Cinder's quotas.

**Test.** `test_a_volume_that_has_outgrown_its_record_is_not_copied`.

**Cost.** Such a volume is neither migrated nor backed up by Cinder until then.
