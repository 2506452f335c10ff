# A survivor beyond a split answers reads

**Fixed since,** by [most managers or nothing](../most-managers-or-nothing.md). What follows was written while it was open.

It was found by reading, and is shown at the managers by `known_bug_a_survivor_beyond_a_split_answers_reads_of_a_volume_that_was_taken_by_force`.

**The story.** Two etcds run at once, and the network is split between them. The smaller part has one copy of a group, a manager, and a volume's gateway. The larger part drops that copy, and an operator
attaches the volume there by force. The copy takes itself for a lone survivor, and its manager gives it leases. So the old guest goes on reading what the volume held at the split, which breaks
promises O1 and C4. It can write nothing to that group, and it gets `EIO` once the parts meet.

**No fix can keep the other promises.** Take a cluster in two parts. The smaller has that copy, that gateway and one manager of three. Compare three runs, which are the same until the parts lose touch.

| Run | What happens | What is promised |
|---|---|---|
| 1 | The larger part loses power. There is one etcd, which the smaller part still reaches. | The survivor answers reads, for as long as that lasts. L4 says so, and Q10 asks only for *a* manager. |
| 2 | The smaller part loses power. There is one etcd, which the larger part still reaches. | `attach --force` succeeds, and the new guest writes. One server and one manager may cost only a pause (L2, L6). |
| 3 | Both parts run, each with an etcd that was the same as the other until then. | The old gateway reads nothing stale (O1). |

Nothing crosses between the parts in any run. So the smaller part gets the same inputs at the same times in runs 1 and 3, and does the same, whatever its program is. So does the larger in runs 2 and 3.
If the first two promises are kept, then in run 3 the new guest writes, and the old one later reads without that write. Waiting does not help the side that forces, since run 1 never ends. Nor does it
help to ask etcd who it is, since a copy of its machines gives the same answers.

`neither_part_of_a_split_can_tell_it_from_an_outage_in_which_it_must_go_on` plays the three runs, and compares all that each manager hears from servers, etcd and the other managers.

**Two attempts,** one on each side. Each ends the stale read in run 3, and each fails that test. They are kept as planted bugs.

- `lease-needs-half-of-the-managers`: the survivor gets a lease only while another manager testifies. It then answers no reads in run 1.
- `takeover-needs-every-manager`: `attach --force` is refused while a manager is silent. It is then refused in run 2, which is what it is for: a rack has gone, with a hypervisor and a manager in it.

Neither would be a whole fix. The first lets a part with two managers read on, and the second would have to cover `detach --force` too.

**What we could trade it for.** A lease could need fresh testimony from half of the managers, and a takeover by force could need most of them and wait until any such testimony had run out. That gives up run 1: a survivor would
stop answering reads when two managers are dark, and every takeover would take seconds longer. We kept the reads: dark racks are common, and this needs a live fork, a split and a takeover all at once.

**How to avoid it.** Stop one etcd before you start another from a copy of it. If you cannot reach it, do not take a volume by force from a hypervisor that may still be running beside it.
