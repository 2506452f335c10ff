# The libvirt hook failed for a snapshot with a long name

A testing model of the clients found it.

**How it showed.** If `VOLUME@NAME` passed 48 characters, the hook said that there was no such volume, and the guest could not migrate.

**The cause.** Such a socket was named after the export's id. The hook took that for a volume's name, and each host's export has another id in any case.

**The fix.** The socket is named after the snapshot's id, which is the same on every host. The hook looks that up in the list of snapshots.

**Tests.** `the_hook_offers_a_snapshot_with_a_long_name` catches the planted bug `hook-takes-an-id-for-a-name`. It runs the hook itself, without libvirtd.

**The cost.** These sockets have new names, so XML that has an old one must be printed again. For such a disk the hook may read the whole cluster's list of snapshots.

## The review

A second testing model found an older hole beside it. A snapshot's export was ended under a guest, and the gateway restarted and kept a socket to give that guest errors. The hook took that socket for an export, so the next guest
could not start, in 3 runs of 3. It had asked the managers only about volumes' sockets.

**The fix.** It asks about a snapshot's too. If no manager is ready it trusts the socket, as before. `the_hook_exports_a_snapshot_again_though_its_socket_is_left_over` catches the planted bug `hook-trusts-a-snapshots-socket`.

**The cost.** A guest's start takes a few more questions to the managers for each snapshot that it has. For a long name that may be the whole list of snapshots.

A later testing model found that the hook can wait 20 s for a snapshot's disk just after etcd has hung (2 runs of 2). The guest then starts.
