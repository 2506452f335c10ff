# Two dead servers of six stopped all writes

The same fix ends `restarted_managers_wait_for_drives_that_no_group_needs`, and the hole that moves changed the drives' weights without being noted.

**How it showed.** Two servers had been rebuilt onto their racks' other servers, and had come back empty. Those other two then died. Four servers of six
ran, in three racks, and no write was ever saved. In a large cluster, restarted managers waited for scattered dead drives that no group needed.

**The cause.** Drives counted by their copies, so empty ones had no vote. Every move changed the weights, and whoever read a map could weigh drives
otherwise than whoever had changed it. The rebuild inferred weights of its own.

**The fix.** The map has an electorate, by identity: a vote for each server, and no more than a third for any rack. It changes by an ordinary intent, during
which both electorates count, so it is noted by the old one and saved in the catalogs. The rebuild reads it there, and needs a read quorum of it.
Quorums are now plain: more than half to read, at least half to write. The second weighing for new groups is gone.
[The design](../../docs/design/old-maps.md#two-quorums) has the rules.

**What was rejected,** on paper.
- Keeping the threshold of "a rack and a tenth". Managers cannot stop waiting for scattered drives unless a read quorum shrinks, and so a write quorum grows.
- Taking the vote of every silent drive that no group waits for. After a staggered cut the electorate would be the last racks to go dark, and one of
  those staying dark would call for an operator.
- A vote for each drive. Two large servers would again outvote four small ones.
- Having each drive store its own weight. Half way through a change, no electorate could be counted, even with every drive present.

**An attempt that failed.** The gates that add no member and found no group without a write quorum were removed too, since they were there for the weights. The
independent check then had four servers of nine add members, and the other five go on under a restored etcd. Every rebuild of the map was refused afterwards. The gates
are back: `electorate::four_servers_of_nine_give_no_group_a_new_member`, with the planted bug `minority-adds-members`, and `electorate::four_servers_of_nine_found_no_groups`.

**The cost.** Among fifteen racks, lone survivors and gateways' starts need eight where three did. In return a map is confirmed by eight, where it took thirteen.
Above 1,024 drives, two thirds are asked to note a change, where a quarter were. The electorate takes about ten bytes a drive. The map's format rose.

**Tests.** `electorate::`, and `copysets::restarted_managers_do_not_wait_for_drives_that_no_group_needs`. The planted bugs are `empty-drives-have-no-vote`,
`new-voters-count-at-once`, `next-electorate-overlooked` and `rebuild-needs-no-quorum`. The model in `testing/model/src/quorums.rs` has growth, removals,
restores and forks, and fails if votes change unnoted, as moves made them. It was written after the code, and [later](failed-drives-confirm-an-old-map.md) got rebuilds and drives that fail.

**The review** found that drained servers kept their votes, so that switching off three of six stopped every command. And a manager that could not hear an
empty drive voted it out as fast as the others voted it in. Both are fixed and tested. New servers that are unplugged again while still empty keep
their votes if they are most of all; [the limits](../../docs/limits.md#most-of-the-servers-are-silent) say so.
