# Other formats' signatures were left, and overlooked

Two leads from a separate model run that read the store's tools.

**A forced format left them.** It wrote only what a store needs, so LUKS2's second header and ZFS's labels stayed. Their tools could claim or "repair" a drive in service. It now zeroes the first 5 MiB and the last one first, and so does a forced pull test.

**An unforced pull test overlooked them.** It trusted the first 18 bytes of block 0, which md and some partitioners leave in place. So it would overwrite a drive that had found another use since the last test. Each block at those two ends must now be zeros, or a test's write in its right place.

**The tests.** `a_forced_format_leaves_no_other_signature` and `a_pull_test_is_repeated_unforced_only_if_nothing_has_signed_the_drive_since`, each with a planted bug. No real LUKS2, ZFS or md was tried.

**The cost.** 1,536 small requests. A pull that garbles one of those blocks makes the next need `--force`.
