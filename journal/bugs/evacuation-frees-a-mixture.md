# An evacuation gave a guest a half-overwritten volume

A separate model run that tested backups found this. After `gateway evacuate`, an unforced attach served half of each image.

- **Cause.** The only record of the import was its attachment.
- **Fix.** [The managers now record the state](../unfinished-volumes.md), which also gives the cost.
- **Test.** `no_request_or_schedule_passes_a_part_off_as_a_whole`, `one_that_release_2_left_held_is_marked_when_its_hold_ends`.
