# Managers refused every map that they rebuilt

**How it showed.** etcd was lost just as groups were founded, and only their standbys had heard of them. `map rebuild` said that it had succeeded, and the
managers refused the result, each time. Its script had come to pass by timing alone: all three causes were still there.

**The cause.**
1. A standby keeps its route only in memory. So the survey did not see it, but the standby's reports held it against the new map.
2. A manager kept that objection for as long as it ran, even if the standby restarted.
3. The rebuild reported success after a minute, whatever had happened.

**The fix.** A drive that is surveyed forgets the routes that it only stands by for, as a restart would. An objection about a group that the map lacks
altogether ends with a rebuild, and whoever still has it says so again. A rebuild whose map is not in use after a minute fails, and says why.

**What was rejected.** Overlooking standbys' routes as evidence. The standby would keep the route, and could pass it to a new group of the same number.

**The cost.** After a survey, managers send standbys their routes again.

**Tests.** In the replica, `a_drive_that_is_surveyed_keeps_no_route_that_it_does_not_describe`. In `map_rebuild::`,
`managers_accept_a_rebuilt_map_without_a_group_that_only_a_standby_had_heard_of` and `a_rebuild_whose_map_is_refused_does_not_report_success`. The planted bugs are
`standby-refutes-the-rebuild`, `refusal-outlasts-the-rebuild` and `rebuild-always-succeeds`. The review found nothing here.
