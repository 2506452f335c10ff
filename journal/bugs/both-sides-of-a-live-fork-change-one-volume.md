# Both sides of a live fork changed one volume

**How it showed.** Two etcds ran at once, and each reached half of the drives. A resize succeeded on one side and a snapshot on the other. The rebuild kept only one.

**The cause.** An entry was sent once a write quorum had noted its intent, and two write quorums need not meet.

**The fix.** The entry of a volume, or of the electorate, waits for a read quorum. A drive that has obeyed one side never obeys the other, so only one side
ever sends such an entry.

**What was rejected,** on paper.
- Saving in a majority of the volume's groups, each entry naming its predecessor. The losing side's entry still reaches a minority, perhaps with the higher
  version, so the rebuild would have to count votes too, and cancelled intents would need chains of predecessors.
- Breaking ties by a named voter, which leaves one kind of quorum. Half of the time, three servers of six would then stop writing when the others die.

**The cost.** While exactly half of the servers are silent, guests go on but no volume can be changed. `status` says so.

**Tests.** `old_maps::the_sides_of_a_live_fork_cannot_both_change_one_volume`, the model's `fails_if_half_of_the_drives_may_change_a_volume`, and the
planted bug `both-forks-change-a-volume`. The review found nothing here.

**What was left.** If the network was split as well, [a group could go on in both parts](a-group-goes-on-in-both-parts-of-a-split.md).
