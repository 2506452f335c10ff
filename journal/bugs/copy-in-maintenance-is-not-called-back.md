# A copy in maintenance never caught up beside a lone survivor

**How it showed.** On real processes, a server was in maintenance and running while 500 MiB were written. Then another server died. Every group served from one whole copy, and still did 50 s later. It would have
until the maintenance ended, or the dead server had been rebuilt elsewhere. Promise L10 says that the copy in maintenance is called back.

**The cause.** It was called back. But a recruit that has much to pull becomes a witness first, and catches up while the group serves. The primary left copies in maintenance out of those that are to catch up.
Tests had written so little that the recruit was always whole before it could become a witness.

**The fix.** A copy in maintenance is left in peace only while the group has two other whole copies. The same run then had two whole copies of everything within 20 s.

**A second fault** lay beside it. If another drive had become the survivor's witness, `maintenance start` and `status` said that the server could be stopped, since no write waited for it. But it held the only other copy
of the old data. They now wait until each of its groups has two whole copies, as [the guide](../../docs/operating/reshaping.md#maintenance) had always said.

**Tests.** `a_copy_in_maintenance_catches_up_and_is_counted_beside_a_lone_survivor` and `a_server_is_not_safe_to_stop_while_a_group_of_its_has_only_one_whole_copy`, with the planted bugs
`copy-in-maintenance-is-never-counted` and `last-old-copy-may-be-stopped`.

**The cost.** A server in maintenance may have to catch up, and `maintenance start` waits for that.
