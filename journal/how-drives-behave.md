# How real drives behave, and what follows

## The problem

All three copies of a block can lose power in the same instant, so each drive's write path has to be
right alone. Before writing one we needed to know what a drive really promises. We have pulled no
plugs ourselves: what follows comes from the NVMe specifications, the Linux block layer, published
studies and other storage systems' bug histories. `docs/design/drives.md` has the resulting contract.

## What we learned

**A flush promises less than its name.** It covers writes that completed before it was submitted,
and io_uring lets an fsync overtake writes queued ahead of it. Vitastor once credited a sync with
writes still in flight, and Ceph once let one flusher clear a dirty flag that another depended on.
So a commit here is two steps, writes and then a barrier, and durability is a number that waiters
compare with, not a flag.

**A torn write is not a prefix.** The atomic unit may be 512 bytes, and above it anything goes. So a
trailer proves nothing, and nothing is appended inside a block that has been flushed.

**A killed process is not a stopped drive.** Its cache is still volatile, yet reads show it, and its
io_uring writes may still land. A recovery that reads first can build on data that a later power cut
takes. So the lock sits on the descriptor that does the I/O, and recovery opens with a barrier.

**An error is not repeatable.** After a failed fsync Linux may drop the data and pass the next one,
which is how PostgreSQL lost writes. So the first failed write or barrier fails the drive.

**Drives lie.** Studies of large fleets found lost and misdirected writes, which leave a block whose
own checksum is fine, and power-cut studies found drives that drop flushed data. So checksums live
in the parent, and one drive is only ever asked to notice such things, not to survive them.

## The simulated drive

It has to be at least as bad as all that, and fast enough for a million cuts.

*The cache is an undo log.* The obvious model keeps durable contents plus an overlay of cached
writes. We keep the current contents plus what each volatile write replaced. Reads then need no
merge and a barrier only forgets entries. It matters most under a real process, where the cache must
survive SIGKILL and tests swap drive files by path: with an overlay the drive file alone would be
an incomplete image and a stale overlay would corrupt it. With an undo log the file is complete,
and ignoring a doubtful log is always a legal outcome, namely that every cached write landed.

*Cuts are not coin flips.* With twenty cached writes, fair coins lose all of them, or exactly one,
about once in a million and once in 50,000 cuts. Those are the cases that expose a missing barrier,
so each cut first draws a pattern: all kept, all lost, one victim, one survivor, or a biased coin.

*It is tested against itself.* For short scripts, the outcomes of 500 seeded cuts must equal the
exhaustive enumeration, and both must equal a list written out in the test.

## What it leaves out

Damage to a neighbouring block when a 512e drive or a large flash page tears, a drive that returns
different data on each read of a half-written sector, and TRIM, which we never issue. Under a real
process, a write takes effect when it completes, so one that is in flight at the kill never lands;
writes that completed but were not yet acted on give the same states.
