# Two servers that were given one device both wrote to it

Reproduction: `known_bug_two_servers_both_open_a_device_that_they_share`, the remainder of [two paths to one drive](bug-two-paths-to-one-drive.md).

**How it showed.** Two servers each opened a device that both could reach, as with a dual-ported shelf. The later one's recovery began a new
stretch of the journal beneath the earlier one, whose saved writes from then on were lost to that drive. One template sets up every server,
so all of a group's copies can be hit together.

**The cause.** The servers share no lock, and nothing on the drive said that it was in use. Managers displace the earlier server only after
the later one has written.

**The fix.** Block 2 of a drive names its owner (`replica/src/drive/ownership.rs`, and [the format](../docs/design/on-disk-format.md#the-owners-mark)).
Reading that mark gives a lease of 5 s, without which nothing of the store's goes to the drive. Another server overwrites the mark, and waits
10 s before it recovers the drive.

**What was weighed.** Refusing another server's drive until an operator agrees needs no clock, but drives are promised to be movable. Asking the
managers does not stop an owner that they cannot hear. A reservation in the device (SCSI or NVMe) is exact, but files have none, and we have
no such device to test on.

**A bug that the fix caused.** A second path in the same server could see zeros in the superblocks, and a moment later the first path's
mark, and so call the device foreign instead of a twin. The test of twins found that. A drive that looks foreign is now read once more, when
no other is being formatted.

**What a reviewer found.** A drive that hung on the reading of its mark was sent nothing more, and so never counted as hung. And a server that
was paused after it had found no mark took the drive without looking again. Both are fixed, and have tests.

**Tests.** `shared_device::` in `replica/tests/shard` runs two servers on one device, and pauses them at each step. It catches the planted bugs
`claim-does-not-wait`, `writes-without-a-lease`, `old-claim-is-granted` and `taker-goes-on-alone`.

**The cost.** Drive format 8. One read a second on each drive, and one more at a start. A drive that has moved, or whose server was renamed,
starts 10 s late. A drive that takes over 5 s for every read serves nothing.

**What remains.** A write can be held up for longer than the lease, as below. Two
servers that start together on a new, empty device can both write for a second before they stop. An owner that cannot read its mark goes
on. Two servers under one name count as one owner. None of this has run on a real shared device.

## A write that is held up

A write that is held up for more than 5 s after its server last looked at the clock can land after the change of owner. That did two kinds of harm.

**Its server believed that it was saved,** although the new owner's recovery had not seen it. With FUA no barrier follows, so nothing checked the lease again. A server could
even finish opening a drive that it had lost. This is fixed: a request that ends without a lease now counts only when the lease is renewed.
`a_request_that_ends_after_its_lease_counts_only_if_the_lease_is_renewed` holds up each request of a start in turn, and catches `late-completion-counts`. It costs one more
read before a drive goes on that has been stuck, or whose server has been paused, for 5 s.

**It overwrites some block of the new owner's.** That is still open, and `known_bug_a_write_that_is_held_up_outlasts_its_lease` shows it. No protocol of reads and writes can
prevent it. Take a server that has died, and one that is cut off with a write on its way. The newcomer reads the same bytes from the device in both cases, for as long as
the delay lasts. It must take the drive in the first case, or drives could not be moved. So it takes it in the second, and the write then lands.

| Option | Why not |
|---|---|
| A longer wait | It moves the limit, and every moved drive pays for it. |
| The new owner avoids the blocks that the old one may be writing | Those are the superblocks, the journal's end and any free block. |
| The old owner spoils the mark when its late write ends, so that the new one stops | The damage is done by then. A running store reads by checksum and soon leaves that part of its journal behind, but a restart must replay it. |
| A reservation in the device | It is the only exact way. We still have no device to test one on. |
