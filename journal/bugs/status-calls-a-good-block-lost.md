# Status called a good block lost

Reproduction: `status-calls-a-good-block-lost`.

**How it showed.** One copy of a block rotted on a drive in maintenance. Status said that the volume had no good copy of it, and to write
it again from a backup, which would have put old data into a live database. Blocks that really were lost were forgotten at a restart.

**The cause.** A copy that could not repair reported its suspects as losses, so that a scrub would not pass. Managers believed any one drive.
And the lists of damage were only in memory.

**The fix.** Only a counted copy reports a loss, and only after a repair has failed. Other damage is reported apart, as "not repaired yet",
which still fails `scrub --wait`. Status advises a rewrite only once every drive that could have the block has been asked, and otherwise names
the drives to bring back. Each copy [saves a span](returning-copies-erased-despite-lost-block.md) that covers its damage, and reads that again
after a restart.

**Tests.** `damage_on_a_drive_in_maintenance_is_not_called_a_loss` catches the planted bug `suspects-are-called-lost`, and
`a_restart_forgets_no_lost_block` catches `restart-forgets-lost-blocks`. `a_lost_block_is_named_after_a_restart_without_being_read` uses real processes.

**The cost.** After a restart a copy reads every object between its first and its last damaged one, at 1 MiB in each 10 ms while guests are busy. Status
lists a block only when that has reached it, and no drive leaves the group meanwhile. If the two lie far apart in a full-sized group, that can take half an hour.

**The original script** said kept in 3 runs of 3.
