# A hung drive kept its server from restarting

Reproduction: `hung-drive-keeps-its-server-from-restarting`.

**How it showed.** One device hung, and the operator restarted its server. Every new server exited with "Address already in use", so all
the server's drives were silent.

**The cause.** A thread that waits in the kernel for a device outlives SIGKILL. Threads share one table of descriptors, which is closed only
when the last has gone. So the ports and the sound drives' locks stayed taken.

**The fix.** A server starts a companion process, the closer, which shares that table. When the kernel tells it that the server's main thread
has ended, it closes everything and exits (`runtime/src/closer.rs`). A request in flight has its own hold on its drive, so the hung drive
stays locked. A process waits up to 2 s for a port, since the closer may run just after the server has gone.

**What was weighed.** Each drive thread could take a table of its own. But io_uring's workers cannot, and they hang too. Closing descriptors
on SIGTERM does nothing for SIGKILL or a panic.

**Tests.** `a_server_whose_drive_hangs_can_be_killed_and_started_again` freezes a file system beneath a real server, and needs root.
`descriptors_are_closed_when_the_server_dies_though_their_table_lives_on` catches the planted bug `dead-server-keeps-its-ports`.

**The cost.** One more, idle, process for each server. It needs Linux 5.9. It cannot help if it is killed with SIGKILL before or together with
its server, as when a whole control group is, or if closing the hung drive itself blocks, as on FUSE.

**The original script** said kept in 2 runs of 2.

**Once in three later runs**, on a busy machine, the script stopped before its second half with "the server does not start with threads". It says that too if the server has started and the cluster
is not healthy within 90 s. It did not recur in 15 runs, and no log was kept. We did bring it about by making the script's device, which is served through FUSE, slow while it still had copies: the drive is then
rightly left out as limping, for ten minutes. Holding up the old process's last request did not bring it about. So the fault was probably the script's.
Eight more runs, on a machine with three to four times as much work as cores and with [write probes](bug-idle-drive-hangs-on-writes.md), all said kept.
