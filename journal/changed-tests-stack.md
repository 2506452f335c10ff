# Tests that changed with the fixes of backups, images and OpenStack

| Test | Old check | New check | Why |
|---|---|---|---|
| The driver's `extend` case, `test_failures.py`, and `test_an_existing_volume_and_its_snapshot_are_taken_over_only_once` | | The same. The record gets its new size, as Cinder would give it. | [A service is refused a volume that has outgrown its record](bug-retype-cuts-off-a-late-extension.md). |
