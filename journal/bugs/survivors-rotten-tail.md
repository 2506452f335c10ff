# A survivor's rotten tail destroyed the saved blocks beneath

**How it showed.** In seed 8100142 of `snapshots`, a block was lost although only one drive had been harmed. Four things had to happen together.

1. A write reaches one copy only, and its hypervisor dies. It was never saved, and is never sent again.
2. That block rots on that copy.
3. The other two copies stay away for so long that the group goes on from this one. Its new member copies the marker of loss.
4. Another copy returns with the saved block that the write had replaced. It is made to match the group, so the marker overwrites it.

The block then read as an error until it was rewritten. The same happened beside a witness that lacked the write, and in a group that had long had one whole copy.

**The cause.** By going on, the survivor made its last writes part of the history, and did not check that anyone could read them. From then on the returning copy's
block may be stale, for all that anyone can tell. Two voters never had this bug, because the second [objects](../damaged-authority.md) while the group peers.

**The fix.** Whoever syncs from a lone voter takes its unsettled writes first, and objects if one of them is intact on no drive. The group then goes on from a successor if
the other drives have one, and otherwise waits for those that are away. [The replica's README](../../docs/design/current-copies.md#tails) has the rules.

**A second bug** stood in the way. A copy that had just been dropped was to second a fallback source if it had activated the authority's last epoch. But the authority
activates again in every attempt, so none ever did, and the group waited for an operator. It now needs only the epoch of the authority's last write.

**What would not do.**

| Option | Why not |
|---|---|
| Believe the returning copy, since its head shows that the write was not saved | The block may have rotted only after the group went on, and after a guest had read it. Or that copy is an old image. Either way a block goes back. |
| Give the marker the survivor's `settled` as its bound, as a successor does | `settled` lags. A block that was saved just after it could then not be proven, and an image from just before would prove a stale one. |
| Have the survivor read its own tail, and go on if that is sound | It can rot between that check and the delta, with a power cut of any length between them. So a second drive must hold it. |
| Go on with a new kind of marker, for a write that no guest can have read | The block beneath can be believed only from two copies, so the first to return could not catch up until the second had. Every copy would have to take it at one point in the order of writes. And the survivor would have to overwrite a block whose read error may pass. |
| End the wait after the grace period | A copy that returned later would be overwritten as before. |

**Tests.** `testing/model/src/tails.rs` fails without any one of four rules. The simulator's profile `tails` plays the three cases, and one in which the other copies are
destroyed. The planted bugs are `tail-is-not-checked`, `copies-are-dropped-before-the-tail`, `damaged-survivor-goes-on`, `grace-gives-a-tail-up` and `dropped-copy-seconds-no-fallback`.
The test that showed the bug insisted that the survivor goes on, which is now the bug, so its replacement waits as long and then lets the others return. The unit test of a
recruit that becomes a witness now has that recruit answer first.

**The cost** is availability. One damaged block among a lone survivor's unsettled writes stops all writes to its group, until the other copies return or are given up. `status` says so,
and reads go on. Those are the writes of the last moment, or of the last second if the survivor has restarted. The survivor cannot tell whether the write was saved, so it also waits
when going on would have been harmless. If only one of the copies that return lacks the write, it takes `trust-survivor`, as it always has with two voters. Otherwise there is one more round of pulls, for blocks that were about to be pulled anyway. The wire protocol and the map changed.

**Since then.** A drive that went dark while it was being drained [used to count as given up](drain-gives-up-a-drive-that-goes-dark.md). The cases [below](#what-is-left) stayed open until [a later fix](group-goes-on-with-an-unread-tail.md), which also replaced the witness's objection.

**The review** rotted only a part of the tail, brought the other drives back in any order, and restarted servers meanwhile. None of 80 seeds lost a block, and 44 of them met the damage. With `tail-is-not-checked`, 7 of 20 did.
It found the changed tests as strict as before.

## A write that rots on two copies

**How it showed.** It was a known bug. A copy goes dark, and a dead guest's write that it lacks rots on both other copies. They have the same versions, so neither pulls that write and neither objects. The group went on
with a marker, which later displaced the saved block on the third copy.

**The attempt that failed.** The witness took the tail of two voters in every failover, and the third copy was counted as a successor when it returned. But the two voters dropped it again at once, since it had no vote.
The simulator showed a new config every few milliseconds, and in the end the block was lost anyway.

**The fix** counts nobody, and adds no message to an ordinary failover. The witness pulls those writes for its delta anyway, and now objects if one is lost on both voters. The group then waits for the dropped copy. If that
lacks the write, the voters sync from it, as they would from a [fallback source](../damaged-authority.md). [The replica's README](../../docs/design/current-copies.md#tails) has the rules.

If that copy has restarted, an operator must trust it. No rule can do without that, since an image from just before a *saved* write gives the very same answers. With `one-dropped-copy-is-believed`, 8 of the 10 seeds
that play such an image served stale data.

**Tests.** The simulator's profile `sharedtails` has four plots: the third copy lacks the writes, has them, is destroyed, or is an old image. With `witness-marks-a-shared-tail`, 9 of the 10 seeds of the first plot lose a block.
None of 400 seeds that the suite does not use failed. Unit tests catch `one-dropped-copy-is-believed`, `tail-that-was-served-is-undone` and `witness-objects-before-the-voters`. The known bug's unit test gave the witness an
order that no primary gives there now, so that plot replaces it. The model has no part for this. On real processes, the outside check's story `cut-off-write-rots-on-two` gave errors in 3 runs of 3 before the
fix, and in none of 3 after it.

**The cost** is availability, as for a lone survivor, and it is a known issue of its own (`known_bug_two_copies_with_a_damaged_tail…`).

- The voters cannot tell whether the write was saved. So if the third copy is dead, the group takes no write until that drive is replaced or drained. One block used to read as an error, and the rest worked.
- A merge or a flattening that has just copied a marker looks like such a write, although nothing new has rotted.
- If the third copy is an old image too, the operator must take that drive out or accept a loss. Trusting it brings older blocks back.

**The review** found that an epoch without a witness can serve reads of the tail and leave no trace. So the voters go back only if a drive that took no write was awaited in every config since the drop.
It then ran 400 seeds in which the third copy was only cut off, with no wrong answer and no stall. Without restarts none of 100 lost a block. With a voter restarting as that copy returned, 32 of 300 did, as they would
have before the fix. In about two thirds of those the other voter had begun to recruit the copy, which then no longer passed for whole. It now does, and 7 of the 300 still lose one.

## A recruit that is full

**Narrowed here, and [ended later](group-goes-on-with-an-unread-tail.md#a-recruit-that-is-full).** A recruit that has no room for the tail only checks it. The group goes on, and if the write rots later, its marker displaces the block beneath.

**How it shows.** We scripted it in the simulator, on drives of 32 MiB. The drives outside a group are filled, its primary alone gets a dead guest's large writes, and the other two copies lose power.
In 7 of 12 seeds the tail did not fit. In another run the survivor rotted ten seconds after the cut, the old copies returned, and 2 of 12 lost a block. That plot is not in the suite.

**The cause.** A tail could already use the reserve, but only in the tier of catch-ups. On a full cluster those go on until their tier is empty, so the size of the drive was no help.

**Two attempts that failed.** Each was built, and passed 300 seeds of the profile `full`, where the old copies return and a volume is deleted. Then the plot above was run without rot, and its guest trimmed while the old copies
stayed away. The code as it was served those trims in all 12 seeds.

| If the tail does not fit | What happened |
|---|---|
| The recruit waits for room | In all 7 seeds the trims had not finished after a minute. Only a trim or a delete makes room, and a trim needs the group to serve. That breaks promises L4 and L8. |
| The recruit objects, as if the tail were damaged | The same, in the same 7 seeds, although nothing had rotted. |

Once the group serves, a guest may read the tail. So without a second copy of it, the group would have to record whether anyone has. That needs the new kind of marker which was rejected above, and we did not build it.

**What narrows it.** The reserve was 1/150 of a drive, up to 256 MiB. It now grows by up to 1 GiB more, which it reaches on a drive of 188 GiB. Catch-ups, resends and trims that free nothing must leave all of that, and have
exactly the room that they had. A tail may use it (`Tier::Tails`). A tail is at most about 9 MiB, so that is enough for 113 groups at their worst, where a drive has 32 by default. A drive of up to 37.5 GiB behaves as before.

**Tests.** `a_large_recruit_that_is_full_still_keeps_a_survivors_tail` catches `sync-takes-the-tails-room` and `tail-has-no-room-of-its-own`. `the_room_for_tails_is_taken_from_no_other_tier` checks the sums.
No drive in the simulator or in a cluster test is both that large and full. So we also ran a build that gave tails a twelfth of every drive. In the plot above every tail then fitted, every trim finished, and none of 12 seeds
lost a block. None of 300 seeds of `full` failed, and no part of a tail was left out, against 21 times before. With the real sizes, none of 300 seeds failed in each of `full`, `tails`, `lastcopies`, `attrition` and `mixed`.

**The cost.** A large drive refuses new writes up to 1 GiB sooner, which is at most 0.53% of it. Whatever has been taken of that room must be freed before its catch-ups, resends or writes go on. So a flush may wait until up to 1 GiB
has been freed, after a catch-up with a merging volume has taken it, or on a drive that was already full when it was upgraded. No format changed: an ack already gives the
size of the reserve, and the room for tails is what exceeds 256 MiB.

**The review** compared every tier with the old sums, on drives from 8 MiB to 64 TiB, and ran 87 seeds with room for tails on small drives. It found no fault, but added the cost to resends.

## What is left

Each of these had a known bug's test, until [the source read its tail back](group-goes-on-with-an-unread-tail.md). In all of them the group goes on with an unsaved write that no drive can read, and its marker displaces the block beneath.

| Case | Why it stays |
|---|---|
| Two voters have no witness | Nobody reads their tail. They could do that themselves in every failover, but it can rot just afterwards, and no third drive holds it. |
| The drive that goes dark is their witness | The block beneath is then spread over that drive and an old copy. Joining those takes a succession, which is the attempt that failed. |
| A voter restarts while the two go back to the third copy, or the witness is replaced meanwhile | That copy is then counted before it has a vote, or nothing shows that the tail was never read. It was found too late to change how votes are judged. |
| A lone survivor's recruit has no room even for the tail, and the write rots later | It [cannot wait for room](#a-recruit-that-is-full) (promise L8). The drive must be small, or its room for tails used up. A catch-up with a volume that is being merged can do that, since it may use all that a merge may. |
