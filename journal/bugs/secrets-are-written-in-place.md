# Secrets were written in place

Found by a separate model run that reviewed the design.

**How it showed.** It was only read: a kill or a full disk during `credential etcd` could erase the earlier authorities.

**The cause.** Four pieces of code wrote secrets, and one was atomic.

**The fix.** The cluster file, backups' keys and etcd's files go through that one.

**The test.** `a_reissue_writes_nothing_in_place`.

**The cost.** A replaced file belongs to whoever ran the command. etcd's three files are still replaced one by one, so a kill between them needs a repeat.
