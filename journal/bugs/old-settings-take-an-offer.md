# A guest that was saved with release 2's settings could take a namesake

Promise O2. A separate model run that tested guests found it.

**The cause.** Those settings hold only the volume's name. A holder refused them from a QEMU with `-incoming`, but an offer did not, so that older guests could still migrate. A restore looks just the same.

**The fix.** Once release 3 is active, an offer admits such a QEMU only if it has `--from`, which is an operator's word that the guest is the holder's.

**The cost.** To migrate a guest that still has those settings, add `--from ID` to the offer.

**It ends another bug.** A deposed guest of a deleted volume made an unnamed migration of a later namesake need `--from`, even in another project. That guest can now arrive only by its own volume's id, so other projects' no longer count.

**Tests.** `an_offer_admits_a_guest_by_a_bare_name_only_if_it_says_where_that_is_from`, `an_offer_takes_old_settings_only_from_an_attachment_that_it_names` and `a_deleted_volumes_guest_holds_up_no_migration_in_another_project`. The planted bug is `offer-takes-a-bare-name`.
