# Tests that changed with the fixes for copies

| Test | Old check | New check | Why |
|---|---|---|---|
| `a_flattening_waits_for_the_drive_that_has_a_block_and_can_be_called_off` | On three drives, with one off and a block damaged on the others, `status` names the damaged block. | The same, with a fourth drive. | Without a witness a flattening now [waits for the absent copy](bugs/flattening-forfeits-the-absent-copy.md) before it reads anything. Another test checks that. |
| `what_a_flattening_had_copied_is_dropped_only_once_its_parent_has_been_read_in_full` | The copies go within 10 s of a slow reading, and never if it found rot. | The same, within 20 s. | [A slow reading is made again](bugs/cancel-drops-copies-on-an-old-reading.md), after 12 s. |
| `a_damaged_survivor_waits_until_an_operator…`, `a_doubted_tail_is_given_up_by_a_drain…` | A plain drain gives the tail up. | A plain drain does not, and one with `--give-up-blocks` does. | [The old check was the bug](bugs/plain-drain-gives-blocks-up.md). |
| `a_drive_that_goes_dark_during_its_drain…`, `a_drain_does_not_give_up_the_last_writes_of_a_drive_that_is_opening` | An earlier drain, its late repeat, and the drain of an opening drive give nothing up. | The same with `--give-up-blocks`. The last two are also refused. | The same. The planted bugs `repeated-drain-gives-a-drive-up` and `returned-drive-stays-given-up` went with their guards. |
| The simulator's operator, in `doubts.rs` and `calm.rs` | It drains a drive when `status` advises giving it up. | It does so with `--give-up-blocks`. | It follows the new advice. |
| The shard's `duplicates::` | A shared helper answered claims, and dropped other messages while a drive was not admitted. | Their own rig answers all. | A drive that stands aside now reports that it is not admitted, and its enrolments were swallowed. No check changed. |
