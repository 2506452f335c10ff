# A false record in a rebuild seemed never to settle

The `catalog` fuzzer found it in its 36,503rd input, which edits what the drives answer to a rebuild of the map, after their checksums have been checked.

**How it showed.** The run never ended, although no simulated time had to pass. Three samples of the stack were all in one cycle: a drive enrols, is given a route, adopts it, and hears of another from a peer.

**The wrong guess,** which gave this file its name, was a false route that two parties kept correcting. Pacing enrolment did not end it. Nor did any of 880 edits of single bytes of a route bring it about.

**The cause.** The input edited a volume's entry, so that it named group 869,045. The rebuild made a stand-in for that group. Managers found a group for every unused number beneath the highest, so they set out to
found 869,042 on three drives. There was no cycle: each route was another group's.

**The fix.** Each drive knows how many groups the map had. A rebuild is refused if a record names a group that lies more than 1,024 beyond that, and as many again for each silent drive.

**The test.** The input stopped failing when ids of another length shifted its edit. `a_false_group_in_an_entry…` therefore tries each of the first 40 bytes. It catches the planted bug `rebuild-takes-any-group-number`.
