# A restored etcd lost a volume, or undid a command

The same fix ends `restored-etcd-undoes-a-rollback`.

**How it showed.** etcd was copied, and five servers of nine lost power. The other four deleted a snapshot, or rolled a volume back. The site
then lost power, etcd was restored, and the five started first and confirmed the old map. A guest read what had been rolled back. After one
more change under that map, even a rebuild from all the drives left the volume out.

**The cause.** A command was done once three groups had its entry, and those could lie wholly outside a read quorum. Changes under the old map
then saved entries with old contents and higher versions. The rebuild kept only the highest, and had no second choice when the fences refused it.

**The fix.** No entry is sent to a catalog until a write quorum of drives has durably stored a version of the map that has its intent
(`manager/noting.rs`, asserted in `send_parcel`). So every map that can be confirmed follows every entry on the drives. For when an operator
has confirmed an old map all the same, the rebuild keeps each group's newest entry, takes the newest that fits the fences, and says so.

**What was rejected.**
- An announcement for each change. It costs a transaction, and has the managers go through every route. Worse, one would always be in flight,
  and a rebuild beside a dark rack is refused if a group's voters missed the last one.
- Preferring the entry that is furthest in shape, layer and generation. The entry of a cancelled intent is further than the forced detach
  that cancelled it, so an ordinary rebuild would undo that detach.
- Saving in a majority of a volume's groups. With one etcd it adds nothing to the above. It is needed against forks, together with a rule that an entry
  names its predecessor.

**The cost.** Each change waits for one more round trip and one barrier, and for a write quorum: with a read quorum dark, no volume can be
changed. Drives write one journal record for each round. At first every drive was asked, at most every 90 ms at 3,600 drives. Above 1,024
drives a quarter of the servers are now asked first. The test that creates 40,000 volumes one by one on 3,600 drives took 67 s before,
and 202 s with every drive asked, on a busy machine. With a quarter asked it takes 180 s. The wire protocol's version rose.

**Tests.** `old_maps::a_change_is_neither_saved_nor_done_while_a_read_quorum_is_dark`, `no_read_quorum_confirms_a_map_without_a_change_that_was_done`,
`map_rebuild::an_entry_that_fits_the_fences_is_preferred_to_a_higher_one_that_does_not`, and in the replica
`a_version_is_said_to_be_noted_only_once_it_is_durable`. The planted bugs are `change-saved-unnoted` and `rebuild-has-no-second-choice`.

Two older tests changed. `a_fork_does_not_take_the_other_sides_entry_for_its_own` now has the drives note the second side's intent, since without that it no longer
reached the rule that it tests. The fuzzers' cluster now waits for its gateway's record, which had only happened to be there in time.

**The review** lost etcd and the managers at many moments, and read the timers for a lost wake-up. It found nothing here.

**What was left** has all been fixed since.
- Two write quorums need not meet, so [both sides of a live fork could change one volume](both-sides-of-a-live-fork-change-one-volume.md). An entry now waits for a read quorum.
- What was noted was the intent, and not its end. In a copy of etcd from between the two, [a forced detach could cancel a change](a-forced-detach-cancels-a-finished-change.md) that was reported as done.
- Drives [counted by their copies](two-of-six-servers-stop-all-writes.md), and moves changed that unnoted.
- A confirmation [counted reports whenever they were written](map-confirm-is-forgotten.md). The simulator showed that in 1 of 2,339 fresh `lostmap` seeds.

**The scripts** were each kept in 3 runs of 3.
