# Two servers that were given one device both wrote to it

The lease that is described here has been replaced by [an owner in the superblock](../whose-drive-it-is.md).

Reproduction: `known_bug_two_servers_both_open_a_device_that_they_share`, the remainder of [two paths to one drive](two-paths-to-one-drive.md).

**How it showed.** Two servers each opened a device that both could reach, as with a dual-ported shelf. The later one's recovery began a new
stretch of the journal beneath the earlier one, whose saved writes from then on were lost to that drive. One template sets up every server,
so all of a group's copies can be hit together.

**The cause.** The servers share no lock, and nothing on the drive said that it was in use. Managers displace the earlier server only after
the later one has written.

**The fix.** Block 2 of a drive names its owner (`replica/src/drive/ownership.rs`, and [the format](../../docs/design/on-disk-format.md#the-owner)).
Reading that mark gives a lease of 5 s, without which nothing of the store's goes to the drive. Another server overwrites the mark, and waits
10 s before it recovers the drive.

**What was weighed.** Refusing another server's drive until an operator agrees needs no clock, but drives are promised to be movable. Asking the
managers does not stop an owner that they cannot hear. A reservation in the device (SCSI or NVMe) is exact, but files have none, and we have
no such device to test on.

**A bug that the fix caused.** A second path in the same server could see zeros in the superblocks, and a moment later the first path's
mark, and so call the device foreign instead of a twin. The test of twins found that. A drive that looks foreign is now read once more, when
no other is being formatted.

**What a reviewing model found.** A drive that hung on the reading of its mark was sent nothing more, and so never counted as hung. And a server that
was paused after it had found no mark took the drive without looking again. Both are fixed, and have tests.

**Tests.** `shared_device::` in `replica/tests/shard` runs two servers on one device, and pauses them at each step. It catches the planted bugs
`claim-does-not-wait`, `writes-without-a-lease`, `old-claim-is-granted` and `taker-goes-on-alone`.

**The cost.** Drive format 8. One read a second on each drive, and one more at a start. A drive that has moved, or whose server was renamed,
starts 10 s late. A drive that takes over 5 s for every read serves nothing.

**What remains.** A write can be held up for longer than the lease, as below, and there are other ways to share a device. None of this has run on a real shared device.

## Other ways to share a device

These are what is left of the fixes below, and of [two later ones](mark-is-not-proved-ones-own.md).

| Test | Why it happens | What a fix needs |
|---|---|---|
| `known_bug_a_server_that_found_a_device_blank_formats_it_beneath_another` | A drive gets its mark only after its format. | A lease before the format. We built that, and it [failed](#two-servers-that-find-no-mark). |
| `known_bug_a_server_that_found_a_device_blank_takes_it_if_the_first_mark_is_zeroed` | The second server saw less than 5 s ago that the drive was new, and finds no trace of the first. Both stop at the first one's next reading. | A wait of 10 s for every new drive. |

## Two servers under one name

The mark held only the server's id, which comes from its name. So a second machine with that name took the mark for its own from before a restart, and both kept the device.
Now the mark holds a hash of the id and of the IP address on which the server listens. The second machine claims the drive and waits, like any other server.
`a_server_waits_for_its_namesake_on_another_machine` catches `mark-names-no-machine`. **The cost** is that a server whose IP address has changed starts 10 s late, once.
That left two machines with one address as well, which [the boot id now tells apart](mark-is-not-proved-ones-own.md).

## Two servers that find no mark

A server that found no mark wrote its own and waited for nobody. If it was slow to do so, another had opened the drive, and saw that only at its next reading. To wait 10 s instead would delay every new drive.

Now they use the fast path of Lamport's mutual exclusion. A server writes its name to a second block, the *door*, reads the mark again, and writes a claim. It takes the drive at once only if the door still has its name,
and less than 5 s have passed since that reading. At most one server can find that. Any other waits 10 s, as for a drive that has moved.
`two_servers_that_find_no_mark_never_both_open_a_device` catches `door-is-not-checked`.

**The cost.** Four more requests at a drive's first start. If its server is stopped among them, the next start is 10 s late.

**An attempt that failed.** We also took the lease before formatting a blank drive. But the mark and the door lie in the first MiB, which must be all zeros for a drive to count as blank. So the server then refused
its own drive as foreign, and two tests in `twins.rs` failed. To overlook a valid mark there is not enough: a power cut can tear it, and it then looks like somebody's data, which promise D7 forbids us to format.

**The review** of these two fixes and the next ran 1,499 random schedules of pauses, restarts and failed readings, with 393 changes of owner. In none did a server write after the other had.
It reproduced the next fix's cost: a bad sector under the mark, with a pause of 5 s, leaves the drive hung until a restart.

## An owner that could not reach the device

A failed reading of the mark renewed the lease, so that one bad sector would not cost the drive. So an owner whose cable was pulled kept its lease for ever. If the drive was then given to another server and the
cable put back, it wrote for up to a second before it next read the mark. A first fix renewed nothing while the drive's other requests failed too. That left an owner whose path failed only the readings of the mark:
it missed a claim, and both servers wrote.

Now a failed reading never renews the lease. While the lease lasts, the owner writes its mark again instead, and that renews it. The write mends a bad sector. It also wipes out a claim that the owner has missed,
before the claimant's wait is over, and the claimant stops. Our first version let such a write be held up, land on a new owner's mark, and later pass for proof that there had been none. So a drive
is given up if that write ends over 5 s after the lease.

`a_server_that_cannot_reach_its_device_loses_its_lease` catches `unplugged-owner-keeps-its-lease`. `an_owner_that_cannot_read_its_mark_lets_no_claim_pass` catches `unread-mark-renews-the-lease` and `late-rewrite-counts`.

**The cost.** A drive needs a restart if its mark is unreadable when its lease has run out, as after a pause of 5 s, or if it hangs for 9 s on that write. A drive whose mark can be neither read nor written serves nothing.

## A write that is held up

A write that is held up for more than 5 s after its server last looked at the clock can land after the change of owner. That did two kinds of harm.

**Its server believed that it was saved,** although the new owner's recovery had not seen it. With FUA no barrier follows, so nothing checked the lease again. A server could
even finish opening a drive that it had lost. This is fixed: a request that ends without a lease now counts only when the lease is renewed.
`a_request_that_ends_after_its_lease_counts_only_if_the_lease_is_renewed` holds up each request of a start in turn, and catches `late-completion-counts`. It costs one more
read before a drive goes on that has been stuck, or whose server has been paused, for 5 s.

**It overwrites some block of the new owner's.** That is still open, and `known_bug_a_write_that_is_held_up_outlasts_its_lease` shows it.

### Why that cannot be fixed

Take two histories, in which server B is started with a device that bears server A's mark.

| | Server A | B must |
|---|---|---|
| 1 | has died, and the drive has been moved | take the drive and write to it, since promise D7 says that a moved drive is accepted |
| 2 | is cut off from everybody, and one of its writes is still on the way to the device | write nothing, since that write will land on top |

B can learn only from the device and from the network. The device holds the same bytes in both, and A sends nothing in both, for as long as the delay lasts. In history 1, B writes after
some time. Let the delay in history 2 be longer than that, and B writes there too. So D7 and safety conflict, and they do so only for an owner that is dead or cut off.

To refuse the situation beforehand does not do either. An exclusive open is known only to one machine's kernel: we make one, and it keeps out a second server on the same machine and path.
A reservation in the device is exact, since B can have the device reject A's writes. But a virtual or networked disk need not offer one, so there the two histories remain.

### What such a write can do

We looked for a way to make it harmless instead, and went through what can be in flight. This is by reading.

| What lands late | What the new owner makes of it |
|---|---|
| Data, an index node, a page, or a discard | Whatever points there holds another checksum, so it is damage, and is repaired from another copy. |
| A journal block | It names the old owner's session, so it is a gap. |
| A superblock | The next checkpoints supersede it. A start before them may believe it, and then finds an older count of starts, so the drive is an old image. |
| The mark | It stops. |

Each is what a drive does that misdirects writes or returns as an old image, which promises D1 and D2 cover. So saved data is lost only if the same befalls its other copies, in their own racks, before it is repaired.

### An attempt that we withdrew

We built a server that refuses any block device with another's mark, until an operator has released it with a new command, as ZFS does with a pool that was not exported. Two marks and Lamport's splitter
settled the race for a new device without a clock. Against the simulated drive it worked: with any pair of the two servers' requests held up, only one of them ever wrote. But it answers history 1 wrongly,
so it breaks D7 for every moved drive and every renamed server, in order to guard a cluster that is set up wrongly. It is the fix to take if that promise is ever given up.

| Option | Why not |
|---|---|
| A longer wait | It moves the limit, and every moved drive pays for it. |
| The new owner avoids the blocks that the old one may be writing | Those are the superblocks, the journal's end and any free block. |
| The old owner spoils the mark when its late write ends, so that the new one stops | The damage is done by then. A running store reads by checksum and soon leaves that part of its journal behind, but a restart must replay it. |
| Ask the managers whether the old owner still reports the drive | It would cover an owner that is heard, but not history 2. It needs a new question before a drive is recovered, and was not built. |
| A reservation, on the devices that have one | We still have none to test on, and a mistake would lock a sound drive away. It was not built. |
