# Changed tests: commands and the map

| Old check | New check | Why |
|---|---|---|
| `known_bug_giving_up_lost_managers_gives_up_silent_drives_too` expected `map confirm` to succeed and spare the drives. | `giving_up_lost_managers_gives_up_no_silent_drive` expects `map confirm --managers` to fail until the drives have confirmed the map, and then to leave the electorate as it is. | No edit can be made to an unconfirmed map, and the plain command is also the way to give drives up. |
| The two random operators held a try up for at most 1.5 s, and always named a revision. | One in eight is held up for up to 30 s, half of the creations name none, and [more is checked](two-random-operators.md). | Stricter. It deals their seeds anew. |
| `a_site_is_renumbered_with_its_etcd_and_then_without` ran `map confirm` in both rounds. | The first runs `map confirm --managers`. | `status` now advises that. The checks are the same. |
