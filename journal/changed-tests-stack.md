# Tests that changed with the fixes of backups, images and OpenStack

| Test | Old check | New check | Why |
|---|---|---|---|
| `a_copy_has_the_volume_to_itself_and_does_not_go_on_after_a_cut`, now `..._and_returns_after_a_cut_only_if_it_is_free` | A copy is refused after a restart. | It is refused beside another user, admitted alone, and then keeps others out. | [That refusal was the bug](bugs/export-of-a-volume-fails-at-a-restart.md). The command now reads again, which a test of real processes checks. |
| `an_export_outlasts_a_reload_of_its_gateway` | | The same, and the volume ends detached. | It shares its steps with a volume's test. |
| The driver's `extend` case, `test_failures.py`, and `test_an_existing_volume_and_its_snapshot_are_taken_over_only_once` | | The same. The record gets its new size, as Cinder would give it. | [A service is refused a volume that has outgrown its record](bugs/retype-cuts-off-a-late-extension.md). |
