# A witness's catalog was taken for a damaged one

There is no script. The simulator's `lostmap` profile found it, in about one seed of 200.

**How it showed.** Every drive answered, and `map rebuild` was refused for ever: "Every copy of the catalog of group g2 is damaged."

**The cause.** A witness that is ahead of the best voter has its catalog read too. A drive calls its catalog damaged if it has no hard state for the
group, since the copy may have been erased meanwhile. But a standby that is a witness need never have saved one.

**The fix.** A drive whose saved route names it as a witness has not been erased.

**Test.** `a_witnesss_catalog_is_not_taken_for_that_of_an_erased_copy` catches the planted bug `witness-taken-for-erased`.
