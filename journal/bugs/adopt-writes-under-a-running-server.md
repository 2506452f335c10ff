# `adopt --newest` wrote beneath a running server

A separate model run that tested the replication core found it.

**How it showed.** The command was run on a second path to each drive of three running servers. None noticed. After a clean restart, 768 blocks that had been flushed since read as older data.

**The cause.** Only a change of owner marked the device and waited. `--newest` then began a new session, which disowned all that the server went on to journal.
`format --force` and `pull-test write --force` had no such guard either.

**The fix.** All three call `claim` (`offline/src/claim.rs`) before their first write. It trips the alarm, waits, and fails if the mark has been replaced. It skips only a device with neither a store nor a mark.

**The cost.** Those commands take 3 s longer on a drive that holds a store, and 10 s on one of release 1. A server that is paused for all that time is not stopped until it next reads the mark.

**The test** is `no_command_writes_to_a_store_before_it_has_tripped_the_alarm`.
