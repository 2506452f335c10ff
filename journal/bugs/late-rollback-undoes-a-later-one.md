# A late rollback undid a later one

Found by a separate model run that tested the commands.

A rollback to Monday's snapshot, held up in a frozen manager, landed after one to Tuesday's had succeeded. A rollback watched only the attachment.
[The fix for late deletes](late-delete-erases-later-writes.md) ends this too. The test is `destruction::any_use_of_a_volume_makes_its_destruction_late`.
