# A drive without free rows kept nothing beneath its unsaved writes

The remainder of [a full drive kept nothing](full-drive-keeps-nothing.md).

**How it showed.** A drive's table of metadata was all but full, which takes a quarter of a million volumes on a large one. It went dark with an unsaved write, the hypervisor died, and the other two
copies were destroyed. The block beneath that write read as an error.

**The cause.** A checkpoint saves tails in the rows that are free, and settled any tail for which there were too few.

**The fix.** A checkpoint now settles nothing. Such a tail goes to the [spill](../../docs/design/on-disk-format.md#tails), a chain of mirrored blocks in the data area. The store already keeps room for a
tail's entries in the index, about nine times their size, and that covers the old spill and the new. A drive that has enough rows does just what it did before.

| Option | Why not |
|---|---|
| Set rows aside for tails | A sync's tail is limited only by the drive, and 1% of the data in rows would take 8% of it. |
| Refuse writes once the rows are used up | Stalled groups could hold them all, and stop the drive's other groups. |
| Write the tail to the journal again after the cut | The checkpoint would then need room in the ring that it is there to free. |

**Tests**, in the store's torture.

| Test | Its planted bug |
|---|---|
| `a_drive_without_free_rows_keeps_what_lies_beneath_a_long_tail`, the known bug's test with a longer tail and a power cut | `full-table-settles-tails` |
| `so_do_tails_that_are_too_long_for_the_free_rows`: the exact model of tails, with cuts at any moment | `spill-is-not-held` |
| `no_one_damaged_block_costs_a_drive_its_spill` | `spill-has-one-copy` |
| `a_spill_is_freed_once_its_changes_have_been_taken_back` | `spill-outlives-its-tails` |

One more fills a drive of 64 MiB with 100,000 unsettled trims, the changes that bring the least room with them, and then settles them all at once. Over a third of the drive was still free at the worst moment.
On the smallest drive, of 4 MiB, folding that many runs out of blocks. So it does without any tail, if 4,791 trims are submitted before one is saved. Credits allow such a drive a few dozen.

**Rerun.** The simulator seldom fills the rows, so we also built it with every tail spilled. None of 800 seeds failed, 200 each of `cuts`, `full`, `mixed` and `tails`, and the store's tests of power cuts passed too.
No run on real processes has needed the spill.

**The review**, by reading, looked at when the old spill is freed, the order of its writes and barriers, the room that it takes, and recovery. It found no fault, and found the changed tests as strict as before.

**The cost.** Drive format 10. While tails do not fit, each checkpoint writes them whole, twice, and a start reads them one block at a time. The rows no longer bound the memory of all tails together.
Each is still bounded.
