# An idle drive that hung only on writes passed for a sound one

The remainder of [a flush succeeded although its copies had gone](flush-succeeds-without-copies.md).

**How it showed.** A drive answered reads and finished no write, as beneath a frozen file system. While it was idle, its server went on
answering for it, so flushes with nothing to save succeeded.

**The cause.** Probes were reads, and any answer at all counted. The drive's lease is only read too.

**The fix.** Writes have a pulse of their own (`replica/src/drive/write_pulse.rs`). A drive that has finished no write for 200 ms is sent one,
and another every 200 ms, and is withdrawn if it has finished none 650 ms after the first. They go to twelve blocks that hold nothing, and only
under the lease. With twelve, probes need not wait for each other, so a drive whose every write takes 1.6 s stays in use.

| Option | Why not |
|---|---|
| Rewrite the owner's mark | It could overwrite another server's claim. And one block allows one probe at a time, so a slow drive would be withdrawn again and again. |
| Append to the journal | It would use up the ring, and so cause checkpoints on an idle drive. |
| A probe with FUA, or a barrier of its own | The kernel may do it by flushing the whole cache. If that fails, one caller is told, and the store's barrier can then succeed without its writes. |
| Have the store make a barrier | It makes one at a time, so a drive that takes 700 ms for one would be withdrawn. And five flushes a second wear a drive with a volatile cache. |

**What is left.** For those reasons a drive that takes writes into a volatile cache, and hangs only when it must save them, still passes while it is idle
(`known_bug_an_idle_drive_that_hangs_only_on_barriers_passes_its_probes`). A drive without such a cache has no such state.

**Tests.** `probes::` in `replica/tests/shard` catches the planted bugs `idle-drive-is-only-read` and `probe-needs-no-lease`. Two older tests counted every write.
`shared_device::` now leaves out those of probes. `clean_flushes_cause_no_drive_io` allows a drive one block every 200 ms, and still no barrier or FUA.

**The review**, by reading, found no fault, and judged the changed tests as strict as before. It pointed out that drives which are files all wait for their file system's journal
to be written. A stall of that now withdraws the idle ones too.

**The cost.** Drive format 9. An idle drive is written 4 KiB five times a second. That is at most 1.8 GB a day, or 0.05% of one drive write a day at 3.84 TB. A drive that
finishes reads but no write for 850 ms is now withdrawn, where it had 1.8 s. An idle drive that fails every write is now withdrawn as hung, as one that fails every read
is. So it is rebuilt after the grace period, where the next write used to fail it for good, and it returns by itself if the errors end.
