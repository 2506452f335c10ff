# One token made two volumes

Found by a separate model run that tested the commands.

A create or a clone was repeated after a rename, and made another volume, since its token was sought only under the name.

Each project now has an index of stamps, its trash included. The repeat is refused, and told which volume it has made. It is not answered with that volume, because a stamp leaves the name out, so it may as well be a token's second use.

A purge or a move to another project still forgot the token. So a digest of the stamp and the first project now goes with the volume, and then into [the list of deletes](../reconciling-after-a-loss.md) (`mirror/births.rs`). That needs release 3.
Our first plan refused every request with a purged volume's token. But release 2's Cinder driver makes tokens from names, so it uses one again after a purge. So that applies only to a request without `holdfast-seen`, since one that has it is judged by that.

A rollback's token was forgotten after 16 more, and now is after 256.

**What is left.** No record can keep every token, and a random one does not show its age. So a request without `holdfast-seen` acts again after 256 rollbacks, or about 16,000 purges (`known_bug_a_token_is_forgotten_in_the_end`). The commands and Cinder's driver always send it.
A token that is used again with another name *and* other settings is not noticed: only 32 bits would match, which would refuse about one create in 100,000 among 40,000 volumes.

**The cost** is one more entry in memory for each volume, ten bytes for each listed delete or rollback, and a walk through that list for a create without the header. Not measured.
**The tests** are `a_token_makes_one_volume_whatever_becomes_of_its_name`, `a_token_outlasts_a_move_a_purge_and_a_rebuild_of_the_map` and `a_rollbacks_token_outlasts_hundreds_more`.

Release 4 has [later verdicts](../verdicts-on-the-known-losses.md) on some of what is left here.
