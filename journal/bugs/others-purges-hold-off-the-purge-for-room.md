# Another project's purges held off the purge for room

Found by a separate model run that tested the first fixes for the trash.

[The new rule for the trash](idle-tenant-loses-its-trash.md) waited for any purge that was under way, so a neighbour that purged empty volumes without a pause kept a project at `ENOSPC`. It now waits only for purges that hold 8 MiB on that drive.
The test is `trash::another_projects_empty_volumes_hold_up_no_purge_for_room`.

Under release 2 the trash did go, and the writes failed all the same. That older cause has not been found.
