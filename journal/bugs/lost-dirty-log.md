# A gateway's restart during a migration undid a guest's reads

Promises B3, G11, G12 and O4. A separate model run that tested guests found it, with a real QEMU.

**How it showed.** A vhost-user guest read 31 MiB during a migration's first pass, and its gateway was reloaded. On the destination, 7,920 of the 7,936 blocks in that buffer held what they had held before.

**The cause,** in QEMU 10.0.2's source. `vhost_user_async_close` clears `started`, and `vhost_sync_dirty_bitmap` does nothing for a device that is not started. So the log is freed unread.
The used ring alone is sent again, because `vhost_virtqueue_stop` unmaps it as written.

**The fix** has [three parts](../../docs/design/gateway.md#a-lost-dirty-log): the next gateway marks all memory, a mark in the rings bars a guest that left before that, and a reload waits for such migrations.

| For a gateway that is still away | |
|---|---|
| Fail the migration | QEMU 10.0 ignores a failed stop, and loads any ring whose index it has just read itself. We found no way. |
| Mark the rings when logging begins | An idle guest would lose its disk for nothing. |
| Put a hash of the process in the mark | The flags have 15 spare bits, and a gateway in a container sees no process. |
| Mark at the first change, and tell processes apart by the in-flight region | Chosen. We once [gave that region up](../vhost-user.md#unanswered-requests) because it does not migrate, which is the point here. |

**The cost.** One more pass over memory after a kill. A reload can wait ten minutes. A guest whose migration ends while its gateway is away, or in the second before QEMU redials, loses its disk until it is restarted.
[It is now also kept from running](stale-guest-runs-on.md). The used ring's flags now always carry a mark, which drivers ignore. Speed was not measured.

A separate model run that tested the fix found that the mark also barred a guest which was paused when it redialled, since its rings never stop. Its mark now goes once QEMU has read the log.

**What was left.** The mark was cleared just before the last ring's stop was answered, and each disk had its own. We took both gaps for a few system calls wide. [The second was not](stale-guest-has-several-disks.md).

**Tests.** `all_memory_is_sent_again_when_a_log_was_lost`, `a_guest_that_arrives_without_its_last_pages_does_not_run`, and with Linux
`a_guest_that_leaves_without_its_dirty_log_never_runs_and_a_reload_waits` and `a_guest_keeps_what_it_read_though_its_gateway_goes_late_in_a_migration`.
The planted bugs are `vhost-lost-log-unnoticed` and `vhost-stale-memory-keeps-its-disk`.

**Tests that changed.** Two fault tests killed the source's gateway and then let the migration end at once, which now rightly costs the guest its disk. They wait for the redial, and demand no error.
The old race is the campaign's moment `Ending`, where errors pass only if the gateway has logged this cause. Its guests boot with `init_on_alloc=0`: without that, the check of memory passed on the old build too.
