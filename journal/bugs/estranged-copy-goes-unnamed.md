# A copy ignored its routes, and nothing said so

**How it showed.** It was suspected in [a review](missed-history-is-overtaken.md). A copy follows no route that contradicts the history of its last write. That was meant to last only until the next rebuild, which `status` asks for.
But there are four ways to it in which nothing asks. The first two were reproduced on real processes.
- New drives have founded a cluster of their own in an emptied etcd, and the operator does as the guide says: stops them, rebuilds the map, and starts them again. Every move to those drives then
  stood still, while `status` said "Healthy", and the next rebuild was refused for two histories. The guide and the refusal now say to wipe them.
- An operator chooses one of two histories, and brings a drive of the other back unwiped. The copy is then right to stay out.
- A copy has followed a record that never served, as in a short fork, and that record has forgotten a term from the time of the copy's last write. It cannot tell a term that it has forgotten from one that it never had.
- A failover reached the copy between a rebuild's survey and its end. [An embargo now prevents that](embargo-is-evaded.md).

The group then had a member that ran and never caught up, and `status` said to wait.

**The fix.** A drive reports the groups whose routes it ignores. `status` names them and the drive, and advises draining and wiping it, unless it already asks for a rebuild because of that drive.

**What was rejected,** on paper.
- Ignoring routes only after a rebuild in doubt. That would end the third way, but let the first two mix two histories.
- Asking for more evidence than a term that is lacking. A history that has dropped a copy and replaced it leaves no more.
- Treating the copy as one that is left alone. `status` would then advise `trust-survivor` and `--discard-newer` where another rebuild would lose nothing.

**The cost.** The wire protocol's version rose. In the third way an operator wipes a drive needlessly. That takes a fork or a loss of etcd in the middle of a failover, in a group that has been idle through six earlier ones or a change of drives.

**Tests.** `a_copy_with_writes_of_its_own_history_follows_no_manager_into_another` now also demands the report, and `a_copy_that_has_forgotten_a_term_on_a_losing_side_says_that_it_ignores_its_routes` shows the third way.
`forks::status_names_a_copy_that_keeps_to_another_history` is the manager's. The planted bug is `estranged-copy-says-nothing`.
