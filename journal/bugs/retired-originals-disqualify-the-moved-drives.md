# Retired originals made the current drives old images

**Who found it.** A separate model run that tested replication.

**How it showed.** All drives were copied and adopted as the guide says. Later the retired originals happened to start first, and after that the current drives needed an accepted loss.
`status` also advised going back to the originals, without saying that this gives up every later write.

**The cause.** Only a duplicate stood aside when a group needed the other drive. A displaced drive counted a start.

**The fix.** Both stand aside on the same terms. `drive adopt --newest` now leaves a mark, which holds for the next start and overrides that. The advice says what it gives up.

**The tests.** `a_displaced_drive_stands_aside_too` and `owners::originals_that_return_together`.

**The cost.** Going back to the originals takes a start at which they stand aside, and then `drive adopt --newest`. So does any adopted copy whose original has started since it was made.

**Our mistakes.** A separate model run that attacked the fix found two.

- The originals now stood aside unseen, so `accept-loss --keep-old-data` restarted their groups empty on other drives. It is now refused while such a drive stands aside (`owners::originals_that_return_together`).
- The mark never lapsed. Copies that were adopted for a move that was called off could shut out their originals much later. It now overrules a later start only if the drive had already stood aside for one (`an_operators_word_overrules_only`).
