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

## Why the script now stops half way on a busy machine

Between its two halves it waits 90 s for the cluster to be healthy, and otherwise says "the server does not start with threads". With later builds it stopped there in 11 runs of 11 on a machine with several times as much work as cores,
against none of 10 just before. The server had started, and its three drives were up. We suspected [the change to the evidence of limps](hiccups-pass-for-a-limp.md), wrongly.

**The script's device limps, with every build.** It is a loop device on FUSE, and its peers are files in memory. On that machine, a lone write and sync of it took over 2 ms in 3 to 17% of 300 tries. In the cluster it held up 19 to 42% of its writes by that much,
against 0% among its peers. It was left out before it was even hung in 6 runs of 7, and just after in the other. Three of those runs had builds from before that change. It is no quicker afterwards, so its probation rightly goes on for ten minutes.

**Earlier builds emptied it by chance.** The first new server finds the hung drive locked, and reports that its slot has failed. The script stops that server again within a second. Managers used to believe the slot at once, and rebuilt the drive's copies elsewhere.
A limper without copies does not spoil the cluster's health. Now [they believe a slot only after 4 s](twin-server-passes-for-a-replacement.md), so the drive keeps its copies. With that rule alone undone, the script said kept in 3 runs of 3.
With the rule, and the new server left running for 8 s, the drive was emptied as before.

**The server's other two drives** are often left out too. The script makes them the only ones that go through a pool of threads, and with no core to spare, 0.7 to 2.4% of their writes are 2 ms late, on probation as before it. That is above the
[0.4% that makes a second bad](../../crates/core/manager/README.md#how-a-limp-is-found), and their peers have none. With no FUSE and no hang, builds from before and after that change both left all three such drives out within 20 s, in one run each.

So nothing was changed. The script waits for a health that it does not need, and that its device does not allow.
