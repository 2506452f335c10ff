# The first groups took every review

**How it showed.** After the site's cut on 150 machines, `trust-survivor` restarted 21 groups. Ten of them needed a second drive. They said so at once, and got one 45 s later. Their last guests were seen served after 61 s.

**The cause.** Every report puts its irregular groups in a set, from which a manager reviewed 480 at a time, lowest numbers first. With 36 dead drives and several servers on probation,
reports refilled the low numbers faster than the managers emptied them. In those 45 s their logs have dozens of changes of members, none above group 23,385. The ten were numbered from 26,590.
The same queue starts probations, and some groups left a convicted server out nine seconds after others.

The simulator could not show it, because its managers take no time. Our first guesses were the wait for dark racks and the wait for an opening drive, which both last a minute.

**The fix.** `manager/agenda.rs` goes round the groups, and gives stalled ones every other turn. They do not get every turn, since they could then starve the others in the same way.

**Tests.** `busy_managers_rebuild_the_last_groups_as_well_as_the_first` has managers that act five times a second, and catches the planted bug `first-groups-take-every-review`.

**What is left.** We do not know what kept those managers so busy, and have not repeated the run.
