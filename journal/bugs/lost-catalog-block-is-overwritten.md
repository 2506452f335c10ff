# One bad block silently erased a volume's record

**How it showed.** A catalog block was bad on one drive, while the copy that had it was off for some seconds. The next save of any record emptied the
block. The good copy returned and was synced to that. Status said "Healthy", and a later rebuild of the map lacked the volume.

**The cause.** A primary reused a block that no counted copy could restore, and told nobody.

**The fix.** A lost block is set aside, so that a copy which returns can repair it. So are the other pieces of any entry that it may have had a part of,
which the old code also reused. The primary's report of the loss now shows in `status`, and has the managers save again every record that the group may
have held. Only when each has been saved with a newer version do they tell the primary to overwrite the block (`manager/catalog_losses.rs`).

**What was rejected.** Never reusing the block is enough for the script. But the losses would then add up, until a rebuild was refused for damaged catalogs.

**The cost.** Each loss has the group's volumes saved again, and all records that belong to no volume, which is one for every drive and gateway. The wire protocol's version rose.

**The review** found that after a rebuild which left a volume unclaimed, etcd cannot supply that volume's record. The block is now also kept while the map has
such a volume and one of the group's members is not counted.

**Tests.** `a_lost_block_and_the_rest_of_its_entries_are_kept_until_they_are_given_up` in the replica, and the two `map_rebuild::a_lost_catalog_block_...` in the manager. The
planted bugs are `lost-catalog-block-reused`, `rest-of-a-lost-entry-reused`, `catalog-block-given-up-unsaved` and `unclaimed-record-given-up`.

**The script** was kept in 3 runs of 3.
