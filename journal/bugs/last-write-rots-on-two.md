# The last saved write rots on two copies, and the third is late

Seed 4100087 of `sharedtails` hinted at it, and a separate model run then reproduced it on real processes, with release 1 too.

**What happened.** A write was saved on three copies. Within 100 ms, before any journal block said that it was durable, all three lost power, and so did its gateway. Its data then rotted on two of them.
Each took it for a torn write, and dropped it. They started before the third and went on, so the block read as the older one, with no error. The third's intact write was then taken back. That broke B1, D3 and D8.

**Why it is hard.** A torn sector may hold anything. So the two drives hold exactly what they would hold if the cut had torn an unsaved write on both, which is normal under load.

| Option | What it would do | What it would cost |
|---|---|---|
| **Wait for the third if both doubt the same write** (built) | Stops it, whether the data or the journal block rots. | An operator after some cuts that kill one drive (L3). No I/O or message in a commit. |
| Wait for the third after every cut | Stops all of it. | An operator after every cut that kills a drive. |
| Mark a dropped write's blocks as lost | An error in the place of older data, but only if the journal block is whole. | Every write that is torn on two copies destroys the saved block beneath (B1). |
| Write the record only after its data is durable | Bad data is then known to be rot. A garbled record is still in doubt, so the wait is needed anyway. | Two drive writes in turn in every commit. |
| Report a write only once a later journal block says that it is durable | Keeps L3 whole. Damage to that later block too would still pass. | The same. |

The fourth was tried for FUA in commit `7640f38b`. Over 2,000 lone commits of one store, in virtual time, the p99 rose from 50 to 91 µs on a datacentre drive, and from 4.0 to 7.6 ms on a consumer one.

The first is protocol-aware recovery (Alagappan et al., FAST 2018), and [the protocol](../../docs/design/current-copies.md#doubts) has its rules.

## Keeping the doubt

The new session overwrites the evidence, and the superblock has no room for a list of groups. So it holds only the count of starts at which something was dropped. The enrolment writes each copy's doubt ahead of the
next count, as it does the mark of an old image. A cut in between leaves every group of that drive in doubt, which is safe.

A format does not erase the ring, and old torn tails stay in it. Either would have looked like a rotten end at later cuts. So each recovery writes fillers over garbled blocks. Zeros would not do: they could then never count as damage.

## How often a group waits

One group under a guest that sends as fast as it can, at a depth of 1 to 16, a cut of all servers at a random event, and one copy that stays dead. 600 seeds for each cell; commit `c094a7f5` has the measurement.

| | Barriers | FUA |
|---|--:|--:|
| The hypervisor loses power too | 67 (11%) | 95 (16%) |
| The gateway survives, and shows its receipt | 9 (1.5%) | 13 (2.2%) |

Both rows already need the two doubts to cover the very same write. The simulated drive is harsh: one cut in three leaves blocks unreadable.

With real processes on three servers, the story `site-cut` needed a drain in 2 of 23 rounds. In `simulate-fleet` with 60 servers of 6 drives, a staggered cut that killed 4 drives left 2 of 3,840 groups in doubt (one seed).

Harrowgate's rate is an estimate, not a measurement. At 2 million writes a second, and 50 to 500 µs for a drive to save one, 100 to 1,000 groups are in the middle of a write. If 1% of drives die, 3% of those lose one.
At the first row's rate, about 0.5 to 5 groups then wait, until the dead drives are drained or replaced. That is if all racks go dark within one write. Racks that go dark in turn tear different writes.

## Proofs that we did not use

- **A data block that reads as zeros was never written.** That would settle many doubts on fresh or discarded space. But zeros are also an ordinary kind of damage, and the store does not know what a free block held.
- **An earlier journal block of the same frame is still old.** That is sound, but it needs a frame of several blocks or two frames in flight. We did not measure it.

## Mistakes

- The remedy did not work on three racks, where a drain is refused. Simply allowing it let seed 157 drain a rack that then came back, and whose copies had nowhere to go. Such a drain now only ends the wait.
- At first only going on *without* a drive was guarded. Two doubting copies could still prove a third's writes unsaved, if one of those was damaged. That now waits for `trust-survivor`.
- A gateway forgets its receipt when its last stream to a group ends. So showing none proves nothing.

## What is left

A drive that silently loses the whole journal block has lied, and has no doubt. With rot on a second drive and a late third, the write is still lost.
`trust-survivor` in that last wait takes back all the third's unsettled writes, even intact ones. That is [fixed](trust-takes-back-saved-writes.md).
The models have no torn writes, so they do not check this rule.

**Tests.** The stories `last-write-rots-on-two-and-the-third-is-late` and `last-record-rots-on-two-and-the-third-is-late`, the simulator's `story/doubts.rs`, the replica's `copy/doubt/tests.rs` and the store's `dropped.rs`.

## Zeros on the first lap

At first a format left the ring as zeros, so zeros were legitimate until it had gone round once. A last record that turned to zeros on two young drives then
gave older data with no error. A format now writes fillers to the whole ring, and recovery has no exception.

Filling only a stretch ahead of the journal's end would have saved up to 1 GiB of writes in a format. But the commit path would have had to wait for that stretch
to be durable, which is another state and another barrier. The whole ring is 1/64 of a small drive: 3.5 GiB for the 3,600 drives of `holdfast-lab fleet`, if none would have been written anyway.

A young drive of release 1 cannot say whether its zeros hide a write, so it doubts all its groups once. If a counted drive does not come back from that upgrade, its groups wait until it is drained.
`a_last_record_that_turns_to_zeros_on_two_copies_is_awaited_from_the_third` fails without the change.

## A second look

A model that wrote none of this read it for ways to lose a write.

- **A late drive could be given up with no operator.** A drive with one start in the missing one's slot was taken for a newly formatted one. But the map has the last
  boot's count until a drive has enrolled. So on a server's second boot, a neighbour that took the late drive's name ended the wait. The other drive must now be up,
  and every slot of that server must have a known drive. `a_drive_that_takes_a_late_ones_name_does_not_give_its_doubted_tail_up` failed before.
- **The independent check drained on the word of `status` alone,** so a build that doubted after every cut would have passed. It now also needs the cut's own report
  of cached writes, or a stopped server, in three racks. That goes by server and not by group, so it proves little under heavy load. The simulator's excuse goes by drive.
- **`everything_loses_power_and_the_fastest_server_stays_off` could meet this wait by chance.** It now drains the server, on the same evidence.
- No fault was found in receipts or fillers. A doubt narrows only to the highest receipt of all its writers, so a liar gives up only its own writes. Fillers land
  only beyond the end, on blocks that the new session already owns.

The record's flag for a tail that was given up named no drive, so it also covered one that went missing before the managers saw the group serve. It is now a list of drives.

Seed 24 of `succession` said that a group doubted without cause. Both of its witnesses had torn journals, and the write had waited for nobody else but the dead survivor, so the wait was right.
The check had also demanded a torn write of the successor, which was counted only afterwards. It now leaves that drive out. Seed 7400001 at `8ced887d` failed in the same words, and was not traced.

## Cutting the power among the fillers

A separate model run gave a drive eight saved writes and a ring of 5,000 blocks that was otherwise zeros, as release 1 leaves it. It cut the power ever later in the first opening, until one finished
(`the_filling_of_a_long_ring…`). No write was lost, the doubt outlasted every cut, and the ring ended up filled. The test first compared whole blocks and failed, because a torn filler is whole if its header is.
Cuts in a format were run only on a short ring, by `first_format::`. No real process was given a zeroed journal block.
