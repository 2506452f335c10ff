# A rebuild of the map believed an old image beside its witness

This is `rebuild-believes-an-old-image-beside-a-witness.patch`.

**How it showed.** In the simulator, a snapshot whose delete had succeeded came back after a rebuild, with no doubt shown.

**The cause.** One voter and a witness made a group certain, but only the voter's catalog was read. Peering compares the two, and the rebuild did not.

**The fix.** Any drive that the group's writes wait for, and that is ahead of the best voter, is read as well, and the entries and fences of both are used. If the voter is from before the
witness's term, neither has what lies between, and the group is not certain.

**What was rejected.** Calling the group uncertain whenever the voter is behind. After an ordinary power cut a lone survivor often is, by a few unsaved writes, and the rebuild
would then be refused with every drive present.

**The cost.** A rebuild reads a second catalog of such groups.

**Tests.** `map_rebuild::the_catalog_of_a_witness_is_read_beside_a_voter_that_is_behind_it` and `a_witness_does_not_second_a_voter_that_it_cannot_bring_up_to_date`. The planted
bugs are `rebuild-overlooks-the-witness` and `witness-seconds-any-image`. The review checked that the reading ends, whichever catalog is the longer. The patch's test passes.

**The fix caused a bug.** A standby that is a witness has no hard state, so its drive took it for an erased copy and called its catalog damaged. The rebuild was then refused for ever, in 7 of 2,339
fresh `lostmap` seeds. Such a copy is now known by its route (`drive/description.rs`), and `a_witnesss_catalog_is_not_taken_for_that_of_an_erased_copy` tests that.
Afterwards 1,691 fresh `lostmap` seeds passed.
