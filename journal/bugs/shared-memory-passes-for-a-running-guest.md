# A device's shared memory passed for a running guest

Promises B1, G2 and O5. A separate model run that tested clients found it, with ivshmem. A destination that had never run took the volume after a reload, and put an old write over a flushed one.

- **Cause.** [The search for life](stopped-qemu-writes.md) watched every region that QEMU passes, and other processes write some of those.
- **Fix.** It watches only the files that hold the disk's rings, which a guest keeps in its own memory.
- **Test.** `memory_that_a_device_shares_is_no_sign_of_life`, and the planted bug `vhost-shared-memory-passes-for-life`.
- **Cost.** If a guest has several NUMA nodes and leaves the rings' node wholly idle, its held requests wait until it uses that node or makes another request. Not tried.
