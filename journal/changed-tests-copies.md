# Tests that changed with the fixes for copies

| Test | Old check | New check | Why |
|---|---|---|---|
| `a_flattening_waits_for_the_drive_that_has_a_block_and_can_be_called_off` | On three drives, with one off and a block damaged on the others, `status` names the damaged block. | The same, with a fourth drive. | Without a witness a flattening now [waits for the absent copy](bug-flattening-forfeits-the-absent-copy.md) before it reads anything. Another test checks that. |
