# Schedules replaced good copies with a half-overwritten volume

A separate model run that tested backups found this. Two periods after the pipe of an `import --overwrite` broke, every snapshot and backup held the mixture.

- **Cause.** Neither schedule knew what the import's hold meant.
- **Fix.** [The managers now record the state](../unfinished-volumes.md), which also gives the cost. They refuse the snapshot that a backup begins with.
- **Test.** `no_request_or_schedule_passes_a_part_off_as_a_whole`, `its_schedule_neither_takes_nor_expires_a_snapshot`.
