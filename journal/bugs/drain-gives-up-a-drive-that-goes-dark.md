# A drive that went dark during its drain was given up

A drain means two things. Of a working drive, it asks for the copies to be moved. Of a dead one, it says that the drive will not return. Three places took the first for the second as soon as the drive
was away, as it is after any power cut. All were found by reading, and then reproduced.

| How it showed | The fix | The test, and its planted bug |
|---|---|---|
| A [survivor with a damaged tail](survivors-rotten-tail.md) waits for the other copies until an operator gives them up. If those were being drained, it went on at once, and its markers replaced their good blocks. | The map notes which drives were already away when they were drained. Only those count, and each is struck out if it returns. Running `drain` again, as `status` advises, adds the others. | `a_drive_that_goes_dark_during_its_drain_is_waited_for_by_a_damaged_survivor`: `planned-drain-gives-a-drive-up`, `returned-drive-stays-given-up` |
| `holdfast remove` drains, waits and removes. If the server was away meanwhile, and the rebuild found that only it had some block, the command printed "Nothing is left" and gave that block up. `drain --wait` printed the same. | Both fail, and say why. `remove` gave blocks up only if `status` already said so when it began, as it does for a second try. That [was not enough](first-removal-gives-blocks-up.md). | `a_removal_gives_up_no_block_that_the_operator_has_not_been_told_of`, on real processes: `removal-gives-blocks-up-unasked` |
| `status` said to bring a drive back for a lost block, and also that nothing was left on it and `remove` would retire it. The group had [let it go while it was dark](let-go-drive-erases-the-last-copy.md). | Such drives count as ones that may have lost blocks, and so do those with a copy that is [left alone](overruled-drive-is-overwritten.md). | `a_drained_drive_is_not_called_empty_while_it_may_have_a_lost_block`: `let-go-drive-is-called-empty`. And `…while_it_keeps_newer_writes` |

**The review** found that a client's own repeat of a planned drain would have given up whatever had gone dark since the first try. A call now adds to a standing drain only if its caller has seen that drain.
Another reviewing model found that a drive which is only late to appear, and so has failed to open, counted as given up at once. A damaged survivor now waits for it too, until it is replaced or drained.
The first test covers both, with the planted bugs `repeated-drain-gives-a-drive-up` and `late-drive-gives-a-tail-up`.

**The cost.** The map's format changed, and each drain in `status --json` has a new field. A drain that is ordered within 3 s of a drive's death, or of a manager's start, does not give it up, and may have to be repeated.
The removal of a dead server that had the last copy of a block takes two commands.

**What is left.** The API's `remove` is one call, and gives up whatever `status` says that it would. A caller should look at `may_have_lost_blocks` first. A drive that goes dark between a `drain` command and its first try to arrive counts as drained while away.
