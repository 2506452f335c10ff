# A rebuild undid commands that succeeded meanwhile under another etcd

**How it showed.** One manager had an old etcd of its own, and asked for a rebuild. The other two served. With real processes, four clients created volumes while the rebuild ran at the
first manager. It reported success, and 26 of the 94 volumes that had been created were gone. A snapshot or a failover in that window would have been undone too. That breaks C1.

**The cause.** The marker stops only the managers of the etcd that is being rebuilt. The others went on until the drives heard of the new map, and its horizon then covered all that they had done
since the drives were read. Within one etcd, a manager that had not yet seen the marker could likewise send a route to a drive that had just been read.

**The fix.** Each question of the second survey carries an **embargo**: a version that no map has, a million revisions above all that the first survey found. A drive takes it as it takes any version
that it hears of. So it obeys no manager from then on, every other etcd's managers refuse their map, and the rebuilt map, whose horizon is above all that the drives describe, is obeyed as before.
If the second survey finds that another rebuild has ended since the first, the embargo is too low to stop that map. The rebuild then checks that it still has the marker, and surveys again with a higher one.

**What was rejected.**
- Refusing while another manager says that it serves. The managers may be unable to reach each other, and one that has only lost etcd would block the rebuild.
- Giving way to such a rebuild. That was built first, and an old test showed that it left its marker in a good etcd.
- A third survey before the last transaction. It only narrows the window.

**The cost.** The wire protocol's version rose. Once a rebuild has begun to write, only a rebuild can end it, even if etcd's newest data turns up.

**Beside it,** a copy that was left alone went on reporting the config that had taken its role away. It had not saved that route, so a map that was rebuilt from this very copy had a lower config, and the
managers would refuse each result until its server restarted. This was found by reading. An embargoed drive now forgets those configs, and keeps such a copy as one that has been let go.

**Tests.** `forks::a_rebuild_undoes_no_command_that_succeeds_meanwhile_under_another_etcd` gives the command at each step of a rebuild. In the replica, `a_drive_that_a_rebuild_has_embargoed_obeys_only_the_rebuilt_map`
and `a_copy_that_is_left_alone_does_not_refute_the_map_that_is_rebuilt_from_it`. The planted bugs are `rebuild-embargoes-no-drive`, `drive-ignores-its-embargo`, `outgrown-embargo-is-trusted` and `left-alone-copy-refutes-the-rebuild`.

`a_rebuilt_map_does_not_cover_the_changes_made_after_another_rebuild` now has the drives forget the first embargo, since it no longer reached its rule otherwise.

**The review,** by reading, held it against rebuilds that overlap or are cut off, and saves that are in flight, and found the changed test as strict. It noted two limits, which were
[bugs of their own](embargo-is-evaded.md).
