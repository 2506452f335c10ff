# A history that a rebuild had missed was erased unnoticed

This is the first point of [Read, and not fixed](review.md#read-and-not-fixed).

**How it showed.** A group's third copy had gone on with a recruit, and both were away for `map rebuild --accept-missing`. The recruit returned once the rebuilt record's config had
passed its own. It was sent that record, and so gave up its copy. Nothing asked for another rebuild.

**The cause.** The only evidence was a higher config, and the only drives whose return was watched for were those that the old record named.

**The fix.** After a rebuild in doubt, every drive that did not answer is watched for. Until the rebuild has been run again, or the drive removed, it gets no new copies, and no route
of a group that it has no known part in. The next rebuild then sees both histories, and keeps the one that served or leaves the choice to the operator.

The test also showed that `status` did not ask for that rebuild while a lone survivor was held back, or a quorum was lacking. It advised `map confirm` instead. It now says both.

**What was rejected.** Refusing the whole map when such a drive returns, or not enrolling the drive. Groups that wait only for it would then wait for an operator too.

**The cost.** If a rack was merely dark during such a rebuild, its return now calls for another one.

**What is left.** Routes go to a shard, not to a drive. If another drive of the same shard has a part in the rebuilt group, both hear of it. `status` still asks for the rebuild then, and the
operator had agreed to go on without those drives.

**Tests.** `map_rebuild::a_history_that_a_rebuild_missed_is_kept_although_its_config_is_overtaken`, and the planted bug `missed-history-is-overtaken`.
