# `map confirm` was forgotten, and confirmations named nothing

**How it showed.** After `map confirm`, managers that restarted asked for it again. From reading, a late repeat of `map confirm` or of `map rebuild --accept-missing`
was obeyed whatever had happened since. And the simulator saw old reports, replayed to a restarted manager, confirm an old map.

**The cause.** The operator's word lived in the managers' memory. Neither it nor a drive's report said what it was about.

**The fix.**
- The drives that are given up are recorded in the map, and lose their votes.
- `map confirm` names the revision that the operator saw. It is refused if the map is older than that, or if a drive that was given up has returned since.
- `map rebuild` names a digest of the survey that was agreed to, and accepts no other doubts. That also stops a second survey that finds less than the first.
- A report confirms a map only if its server has answered a ping that was sent after the map was read. Enrolments no longer count.

**An attempt that failed.** At first drives that were given up kept their votes, and counted as gone. A reviewing model let them return and go on without the others,
and then restored a copy of etcd that had the operator's word. The others confirmed it. Now they get their votes back only from the others.

**The cost.** A confirmation takes one more round trip and one more report. If the drives that were kept die before those that were given up have returned, the operator must confirm again.

**Tests.** `old_maps::map_confirm_is_remembered_when_the_managers_restart`, `old_maps::reports_from_before_the_map_was_read_do_not_confirm_it`,
`electorate::drives_that_were_given_up_...` and `map_rebuild::a_rebuild_accepts_only_the_doubts_that_were_agreed_to`. The planted bugs are `operators-word-forgotten`,
`given-up-drives-keep-their-votes`, `late-confirmation-obeyed`, `old-reports-confirm-the-map` and `rebuild-accepts-any-doubts`.
