# A drive that appeared after its server had started was never opened

Promise L1. The outside check's story `late-drives` found it.

**How it showed.** After a power cut an SSD can take minutes to appear, or to answer its first read, and the service waits only for the network. Such a drive stayed failed until somebody restarted its
server. With most drives late, all 48 groups stayed down, and `status` said that drives which existed did not.

**The cause.** A server tried to open each drive once, for at most 10 s.

**The fix.** Each drive's thread goes on trying, once a second, and hands the drive to its shard whenever it opens (`runtime/src/drive_opener.rs`). It gives up on one that is locked, since that is somebody else's,
and on one that is unfit. It leaves a file alone until that has not changed for 2 s, or it could format one that is half copied.

systemd looks up the paths in `DeviceAllow` only when it starts a service, so the packaged server is forbidden a late device. It then exits, to be started again. It does so only if the path has just appeared,
so a drive that nobody has allowed cannot keep it restarting.

**What was weighed.** Restarting for every late drive would be simpler. But one that always takes over 10 s to open would then silence its eleven neighbours every few seconds.

**Tests.** `drives_that_appear_after_their_servers_have_started…` uses real processes, and catches `late-drive-is-never-opened`. The suite does not cover the exit under systemd, nor an open that is slow.

**One review** tried it under systemd, and with an `open` that was slow or refused, and found nothing. No real device cgroup was tried. **Another** saw that managers took a drive that could not be opened
for one that is destroyed. So seconds after a cut, a late drive passed [the gate](let-go-drive-erases-the-last-copy.md), and its group stopped waiting for its blocks. Such a drive is now reported as unopened, which managers
treat as they do a dark server's. `a_drive_that_cannot_be_opened_is_waited_for…` catches `late-drive-is-given-up`. That was reviewed by reading, and held.

**That caused a stall.** A size of zero stood for a drive that had not been opened, but a dead one can open and have that size. Its rebuild and its groups' merges then waited for the grace period.
The outside check's story `deleted-snapshots-make-room` showed it. A drive now remembers whether it was opened. `a_drive_that_opens_with_no_blocks_has_failed` catches `empty-drive-passes-for-late`.
Its review restarted a real server with drives of 0 bytes, 4,095 bytes, one block and half their size. Each was reported as failed, with its size, and was rebuilt within 15 s. Like any failed drive,
one that gets its size back is not used until its server restarts.

**The cost.** Under systemd, a server restarts for each batch of late drives. A drive that has died and vanished by a restart is rebuilt after the grace period, where it took 4 s. The wire format changed.
