# A survivor's rotten tail destroyed the saved blocks beneath

**How it showed.** In seed 8100142 of `snapshots`, a block was lost although only one drive had been harmed. Four things had to happen together.

1. A write reaches one copy only, and its hypervisor dies. It was never saved, and is never sent again.
2. That block rots on that copy.
3. The other two copies stay away for so long that the group goes on from this one. Its new member copies the marker of loss.
4. Another copy returns with the saved block that the write had replaced. It is made to match the group, so the marker overwrites it.

The block then read as an error until it was rewritten. The same happened beside a witness that lacked the write, and in a group that had long had one whole copy.

**The cause.** By going on, the survivor made its last writes part of the history, and did not check that anyone could read them. From then on the returning copy's
block may be stale, for all that anyone can tell. Two voters never had this bug, because the second [objects](damaged-authority.md) while the group peers.

**The fix.** Whoever syncs from a lone voter takes its unsettled writes first, and objects if one of them is intact on no drive. The group then goes on from a successor if
the other drives have one, and otherwise waits for those that are away. [protocol.md](../docs/design/protocol.md#a-lone-voters-tail) has the rules.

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

**What is left.** A drive that went dark while it was being drained [used to count as given up](bug-drain-gives-up-a-drive-that-goes-dark.md). A recruit whose drive is full only checks the tail, and does not keep it. And if an unsaved write rots on two drives that both took it, the group has gone on with it, as it has with any
write that it loses on every drive.

**The review** rotted only a part of the tail, brought the other drives back in any order, and restarted servers meanwhile. None of 80 seeds lost a block, and 44 of them met the damage. With `tail-is-not-checked`, 7 of 20 did.
It found the changed tests as strict as before.

## A write that rots on two copies

This is still open (`known_bug_an_unsaved_write_that_rots_on_two_copies…`). Two voters have the same unsaved write, so neither pulls it and neither objects. If it has rotted on both, the group goes on with a marker.

We tried to have the witness take the tail of two voters, as it does a lone voter's. The group then waited for the third copy, as it should. But when that copy was counted as the successor, the two voters dropped it
again at once, since it had no vote. The simulator showed a new config every few milliseconds, and in the end the block was lost anyway. A real fix must change how votes are judged. It must also stop a primary from
replacing a witness that is late only because it is looking for that write, and it adds a round of pulls to every failover. We judged all that more dangerous than one block that rots on two drives while it is unsaved.
