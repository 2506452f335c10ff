# Under libvirt, a guest got errors on the host that its volume had last left

Promise G8. A testing model of the clients found it, with two real libvirt daemons. It needs no fault.

**How it showed.** A guest ran on one host, then on another, and within ten minutes was started on the first again. It paused with an I/O error at its first read. An export on another host had the same effect. The hook also let a second
copy of a running guest start there, although that copy could neither read nor write.

**The cause.** The hook did nothing for a socket that existed, so that a guest could start without the managers. But the last owner keeps its sockets as a visitor that is [not invited](hypervisor-keeps-old-permits.md), and is refused.

**The fix.** The hook asks a manager, once, about such a socket. If this host neither has the volume nor is invited to it, the hook goes on as if there were no socket. If no manager answers, the guest starts as before.

**The cost.** While the managers hang, a guest's start waits up to 4 s for each disk. A host that has only its own credential cannot invite itself, so there the start is now refused until an administrator has invited it.

**The test** is `migration::the_hook_is_not_misled…`, and it catches the planted bug `hook-trusts-any-socket`. The testing model's script was then kept in all four of its ways.

**A testing model of the fix** found no fault in six runs of the hook. On a host that is invited, the hook cannot tell a second copy from a guest that is arriving. It lets that start, as before, and the gateway refuses it.
