# The libvirt hook failed for a snapshot with a long name

A tester of the clients found it.

**How it showed.** If `VOLUME@NAME` passed 48 characters, the hook said that there was no such volume, and the guest could not migrate.

**The cause.** Such a socket was named after the export's id. The hook took that for a volume's name, and each host's export has another id in any case.

**The fix.** The socket is named after the snapshot's id, which is the same on every host. The hook looks that up in the list of snapshots.

**Tests.** `the_hook_offers_a_snapshot_with_a_long_name` catches the planted bug `hook-takes-an-id-for-a-name`. It runs the hook itself, without libvirtd.

**The cost.** These sockets have new names, so XML that has an old one must be printed again. For such a disk the hook may read the whole cluster's list of snapshots.
