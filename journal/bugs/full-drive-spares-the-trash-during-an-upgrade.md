# The trash made no room during an upgrade

A separate model run that tested the operator's tools found this. With new managers and release 2's servers, a guest got `ENOSPC` while its project's trash filled the drives.

- **Cause.** [The managers believed only a report](idle-tenant-loses-its-trash.md) that release 2 does not send.
- **Fix.** For such a server, its word that it is 95% full counts, and the gateways say who is writing. Waiting for its word that it refuses writes was tried first: 3 of 120 MiB still failed.
- **Test.** `for_a_server_of_release_2_it_is_purged_if_a_guest_writes_to_a_drive_that_is_full`.
- **Cost.** Until the servers are upgraded, an attach or a trim counts as a write on a drive that is so full. Release 2 did so from 92%.
