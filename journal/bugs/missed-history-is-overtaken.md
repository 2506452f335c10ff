# A history that a rebuild had missed was erased unnoticed

This is the first point of [Read, and not fixed](../review.md#read-and-not-fixed).

**How it showed.** A group's third copy had gone on with a recruit, and both were away for `map rebuild --accept-missing`. The recruit returned once the rebuilt record's config had
passed its own. It was sent that record, and so gave up its copy. Nothing asked for another rebuild.

**The cause.** The only evidence was a higher config, and the only drives whose return was watched for were those that the old record named.

**The fix.** A copy follows no route, even a manager's, that contradicts the config in which it took its last write, unless an operator has overruled the copy or accepted a loss since.
And after a rebuild in doubt, every drive that did not answer is watched for. The next rebuild then sees both histories, and keeps the one that served or leaves the choice to the operator.

The test also showed that `status` did not ask for that rebuild while a lone survivor was held back, or a quorum was lacking. It advised `map confirm` instead. It now says both.

**What was rejected.**
- Having managers withhold the routes of groups that such a drive has no known part in. That was built first. But the third copy does have a part, followed the rebuilt record, and so made its
  own history look idle to the next rebuild.
- Going by the last config that the copy was *activated* in. A short live fork leaves such copies on the side that is rightly set aside, and they would never serve again.

**The cost.** If a rack was merely dark during such a rebuild, its return now calls for another one. A copy that keeps to its own history serves nothing until the operator has chosen.

**Tests.** `a_copy_with_writes_of_its_own_history_follows_no_manager_into_another` in the replica, and `map_rebuild::the_return_of_a_drive_that_only_a_missed_history_names_calls_for_another_rebuild`.
The planted bugs are `missed-history-is-overtaken` and `only-named-drives-are-watched-for`.

**The review** found that a second rebuild forgot those drives, if the groups had gone on meanwhile and were therefore certain. It now keeps them, and the volumes' doubts, until they have
answered or been removed: `returns::a_second_rebuild_that_has_no_doubt_still_watches_for_the_drives_that_the_first_missed`, with the planted bug `second-rebuild-forgets-absent-drives`.
The review also suspects that a copy could keep to its history needlessly, if it followed the losing side of a fork until its record had forgotten a term. [It can](estranged-copy-goes-unnamed.md).
